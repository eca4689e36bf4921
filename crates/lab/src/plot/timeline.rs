//! The plot of the typical epoch: three lanes for each class of peer, with the epochs around it in pale.

use plotters::element::DashedPathElement;
use plotters::prelude::*;
use plotters::style::text_anchor::HPos;

use super::page::{Area, Drawn, GRID, INK, MARGIN_PX, MUTED, colour, key, page, text, tick};
use super::typical::{Class, Typical};
use crate::report::Phase;

const CLASS_PX: u32 = 52;
const LABELS_PX: i32 = 120;
const PALE: f64 = 0.25;
const LANES: [(Phase, &str); 3] = [
    (Phase::Computing, "computing"),
    (Phase::Uploading, "uploading"),
    (Phase::Fetching, "fetching and applying the update"),
];

pub(super) fn draw(typical: &Typical) -> Drawn<String> {
    let Typical { epochs, staleness, length_s, .. } = typical;
    let title = format!("The typical epoch at staleness {staleness}: {length_s:.1} s from seal to seal");
    let subtitle =
        format!("Medians over {epochs} epochs and each class's peers. The epochs before and after it are pale");
    page(216 + CLASS_PX * typical.classes.len() as u32, &title, &subtitle, |area| {
        for ((phase, label), x) in LANES.into_iter().zip([0, 110, 215]) {
            key(&area, (MARGIN_PX + x, 12), colour(phase), label)?;
        }
        lanes(&area, typical)
    })
}

fn lanes(area: &Area, typical: &Typical) -> Drawn {
    let first_s = typical.classes.iter().filter_map(|class| Some(class.contributing_s?[0])).fold(0.0, f64::min);
    let last_s = typical.classes.iter().map(|class| class.applied_s).fold(typical.length_s, f64::max);
    let slack_s = (0.15 * typical.length_s).max(0.001);
    let (left_s, right_s, rows) = (first_s - slack_s, last_s + slack_s, typical.classes.len() as f64);
    let mut chart = ChartBuilder::on(area)
        .margin_top(96)
        .margin_left(MARGIN_PX + LABELS_PX)
        .margin_right(MARGIN_PX)
        .margin_bottom(10)
        .x_label_area_size(42)
        .build_cartesian_2d(left_s..right_s, -rows..0.0)?;
    chart
        .configure_mesh()
        .disable_mesh()
        .axis_style(MUTED)
        .label_style(text(15, MUTED, HPos::Center))
        .x_labels(16)
        .x_label_formatter(&tick)
        .x_desc("seconds since the seal before")
        .draw()?;
    let (left_px, top_px) = area.get_base_pixel();
    let coordinates = chart.as_coord_spec().clone();
    let pixel = |x: f64, y: f64| {
        let (x, y) = coordinates.translate(&(x, y));
        (x - left_px, y - top_px)
    };

    for (row, class) in typical.classes.iter().enumerate() {
        let top = -(row as f64);
        chart.draw_series([PathElement::new([(left_s, top), (right_s, top)], GRID)])?;
        let (_, y) = pixel(left_s, top - 0.5);
        area.draw_text(&class.name, &text(17, INK, HPos::Left), (MARGIN_PX, y - 8))?;
        if let Some(up_mbit) = class.up_mbit {
            area.draw_text(&format!("{up_mbit} Mbit/s up"), &text(14, MUTED, HPos::Left), (MARGIN_PX, y + 9))?;
        }
        if class.contributing_s.is_none() {
            area.draw_text("seldom or never contributes", &text(14, MUTED, HPos::Left), pixel(left_s, top - 0.3))?;
        }
        for (lane, ((phase, _), (from_s, until_s))) in LANES.into_iter().zip(spans_s(typical, class)).enumerate() {
            let top = top - 0.12 - 0.26 * lane as f64;
            for turn in -3..=3 {
                let shifted = |s: f64| (s + f64::from(turn) * typical.length_s).clamp(left_s, right_s);
                let shade = colour(phase).mix(if turn == 0 { 1.0 } else { PALE }).filled();
                let bar = Rectangle::new([(shifted(from_s), top), (shifted(until_s), top - 0.23)], shade);
                chart.draw_series((shifted(from_s) < shifted(until_s)).then_some(bar))?;
            }
        }
    }

    let stages = typical.ends_s.iter().filter_map(|(phase, at_s)| Some((stage_after(*phase)?, *at_s)));
    let marks = [("seal", 0.0)].into_iter().chain(stages).chain([("seal", typical.length_s)]);
    for (place, (label, at_s)) in marks.enumerate() {
        // The stages come close together, so their labels climb a stair, and each ends where its line does.
        let ((x, top), (_, bottom)) = (pixel(at_s, 0.0), pixel(at_s, -rows));
        let (y, ink) = (top - 10 - 14 * place.saturating_sub(1) as i32, if label == "seal" { INK } else { MUTED });
        let line = [(x, y - 6), (x, bottom)];
        match label {
            "seal" => area.draw(&PathElement::new(line, ink.stroke_width(2)))?,
            _ => area.draw(&DashedPathElement::new(line, 3, 3, ink))?,
        }
        area.draw_text(label, &text(15, ink, HPos::Right), (x - 5, y))?;
    }
    Ok(())
}

/// As [`LANES`]. Nothing of the update can be fetched before it is drafted.
fn spans_s(typical: &Typical, class: &Class) -> [(f64, f64); 3] {
    let drafted_s = typical.ends_s.get(&Phase::Drafting).copied().unwrap_or(typical.length_s);
    let [from_s, cut_s, uploaded_s] = class.contributing_s.unwrap_or_default();
    [(from_s, cut_s), (cut_s, uploaded_s), (drafted_s, class.applied_s)]
}

fn stage_after(phase: Phase) -> Option<&'static str> {
    match phase {
        Phase::Uploading => Some("uploaded"),
        Phase::Gathering => Some("gathered"),
        Phase::Drafting => Some("drafted"),
        Phase::Fetching => Some("proposed"),
        Phase::Computing | Phase::Voting | Phase::Averaging => None,
    }
}
