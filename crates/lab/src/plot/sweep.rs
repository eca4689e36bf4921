//! The plot of one scenario at many sizes: the epoch's time and a peer's load, against the number of peers.

use plotters::prelude::*;
use plotters::style::text_anchor::HPos;

use super::page::{Area, Drawn, INK, MARGIN_PX, colour, key, mesh, page, text, tick};
use crate::report::{Phase, Report, Spread};

type Figure = fn(&Report) -> Option<Spread>;

/// Each panel's title, its figure, and what that is multiplied by.
const PANELS: [(&str, Figure, f64); 6] = [
    ("An epoch, seconds", |report| Some(report.epoch_s), 1.0),
    ("A peer's bytes, MB an epoch", |report| Some(report.load?.mb_per_epoch), 1.0),
    ("Its control traffic, MB an epoch", |report| Some(report.load?.control_mb_per_epoch), 1.0),
    ("Its control traffic, % of its bytes", |report| Some(report.load?.control_share), 100.0),
    ("Its connections at once, in the run's second half", |report| Some(report.load?.late_connections), 1.0),
    ("Its DHT requests, in its busiest second", |report| Some(report.dht_requests_per_s), 1.0),
];

pub(super) fn draw(runs: &[(usize, Report)]) -> Drawn<String> {
    let subtitle =
        "Simulated, with the target of samples in proportion to the peers. Bytes are those sent and received";
    page(860, "The same swarm at different sizes", subtitle, |area| {
        key(&area, (MARGIN_PX, 12), colour(Phase::Voting), "the longest epoch, the busiest peer")?;
        key(&area, (MARGIN_PX + 250, 12), colour(Phase::Gathering), "the median")?;
        let cells = area.margin(28, 6, 0, 0).split_evenly((3, 2));
        cells.iter().zip(PANELS).try_for_each(|(cell, (title, figure, unit))| {
            let points = runs.iter().filter_map(|(online, report)| Some((*online as f64, figure(report)?)));
            let points = points.map(|(online, spread)| (online, spread.p50 * unit, spread.max * unit));
            panel(cell, title, &points.collect::<Vec<_>>())
        })
    })
}

/// `points` are peers online, the median and the greatest, in rising order of peers.
fn panel(area: &Area, title: &str, points: &[(f64, f64, f64)]) -> Drawn {
    let (Some(first), Some(last)) = (points.first(), points.last()) else { return Ok(()) };
    let most = points.iter().map(|point| point.2).fold(0.001, f64::max);
    area.draw_text(title, &text(17, INK, HPos::Left), (MARGIN_PX, 16))?;
    let sizes = (first.0 / 1.2..last.0 * 1.2).log_scale().with_key_points(points.iter().map(|point| point.0).collect());
    let mut chart = ChartBuilder::on(area)
        .margin_top(34)
        .margin_left(MARGIN_PX / 2)
        .margin_right(MARGIN_PX)
        .x_label_area_size(44)
        .y_label_area_size(44)
        .build_cartesian_2d(sizes, 0.0..1.1 * most)?;
    mesh(&mut chart).y_labels(6).x_label_formatter(&tick).x_desc("peers online").draw()?;
    let (medians, greatest): (Vec<_>, Vec<_>) = points.iter().map(|&(x, p50, max)| ((x, p50), (x, max))).unzip();
    for (line, phase) in [(greatest, Phase::Voting), (medians, Phase::Gathering)] {
        chart.draw_series(line.iter().map(|&point| Circle::new(point, 3, colour(phase).filled())))?;
        chart.draw_series([PathElement::new(line, colour(phase).stroke_width(2))])?;
    }
    Ok(())
}
