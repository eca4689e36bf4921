//! The plot of the peers' memory, disk and open files over a run.

use plotters::prelude::*;

use super::page::{Area, Drawn, MARGIN_PX, colour, key, mesh, page, tick};
use crate::report::{Footprint, Phase, Trend, Window};

pub(super) fn draw(footprint: &Footprint) -> Drawn<String> {
    let trends = footprint.trends();
    let subtitle = match footprint.stayers() {
        0 => "No peer stayed long enough to tell whether they grow".into(),
        stayers => {
            let [memory, disk, files] = trends.map(|(_, trend)| trend.growth_percent());
            let changes = format!("memory {memory:+.1}%, disk {disk:+.1}%, open files {files:+.1}%");
            format!("Second quarter to last, the median of the {stayers} peers that stayed: {changes}")
        }
    };
    page(720, "A peer's memory, disk and open files", &subtitle, |area| {
        key(&area, (MARGIN_PX, 12), colour(Phase::Voting), "the largest")?;
        key(&area, (MARGIN_PX + 110, 12), colour(Phase::Gathering), "the median")?;
        let panels = area.margin(24, 6, 0, 0).split_evenly((trends.len(), 1));
        let x_labels = ["", "", "minutes since the first epoch closed"];
        let mut panels = panels.iter().zip(trends).zip(x_labels);
        panels.try_for_each(|((panel, (name, trend)), x_label)| lines(panel, trend, name, x_label))
    })
}

fn lines(area: &Area, trend: &Trend, y_label: &str, x_label: &str) -> Drawn {
    let most = |of: fn(&Window) -> f64| trend.over_time.iter().map(of).fold(0.001, f64::max);
    let mut chart = ChartBuilder::on(area)
        .margin_top(8)
        .margin_left(MARGIN_PX)
        .margin_right(MARGIN_PX)
        .x_label_area_size(if x_label.is_empty() { 24 } else { 44 })
        .y_label_area_size(56)
        .build_cartesian_2d(0.0..most(|window| window.t) / 60.0, 0.0..1.08 * most(|window| window.max))?;
    mesh(&mut chart).y_labels(8).x_label_formatter(&tick).x_desc(x_label).y_desc(y_label).draw()?;
    let line = |of: fn(&Window) -> f64, phase| {
        let points: Vec<_> = trend.over_time.iter().map(|window| (window.t / 60.0, of(window))).collect();
        PathElement::new(points, colour(phase).stroke_width(2))
    };
    chart.draw_series([line(|window| window.max, Phase::Voting), line(|window| window.p50, Phase::Gathering)])?;
    Ok(())
}
