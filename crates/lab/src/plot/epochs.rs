//! The plot with one bar for each epoch, stacked by phase, and the exits that fell into it.

use plotters::prelude::*;
use plotters::style::text_anchor::HPos;

use super::page::{Area, Drawn, INK, MARGIN_PX, MUTED, WIDTH_PX, colour, key, mesh, page, text};
use crate::record::{Entry, Exit, Line};
use crate::report::{Phase, Phased, mean_s};

const LEGEND_PX: u32 = 270;

pub(super) fn draw(epochs: &[Phased], lines: &[Line]) -> Drawn<String> {
    let mean_epoch_s: f64 = mean_s(epochs).values().sum();
    let subtitle =
        format!("{} epochs, each from the seal before to its own: {mean_epoch_s:.1} s on average", epochs.len());
    page(480, "Where each epoch's time goes", &subtitle, |area| {
        let (left, right) = area.split_horizontally(WIDTH_PX - LEGEND_PX);
        bars(&left, epochs, lines)?;
        legend(&right, epochs)
    })
}

fn bars(area: &Area, epochs: &[Phased], lines: &[Line]) -> Drawn {
    let longest_s = epochs.iter().map(Phased::length_s).fold(0.001, f64::max);
    let mut chart = ChartBuilder::on(area)
        .margin(12)
        .margin_left(MARGIN_PX)
        .x_label_area_size(42)
        .y_label_area_size(48)
        .build_cartesian_2d(-0.6..epochs.len() as f64 - 0.4, 0.0..1.04 * longest_s)?;
    // Bars stand side by side even where a skip leaves a gap in the numbers.
    let number = |x: &f64| {
        let epoch = epochs.get(x.round() as usize).filter(|_| (x - x.round()).abs() < 1e-6 && *x > -0.1);
        epoch.map_or(String::new(), |epoch| epoch.sealed.epoch.to_string())
    };
    mesh(&mut chart)
        .set_all_tick_mark_size(4)
        .x_labels(16)
        .x_label_formatter(&number)
        .x_desc("epoch")
        .y_desc("seconds")
        .draw()?;
    for (place, epoch) in epochs.iter().enumerate() {
        let x = place as f64;
        let piece =
            |(phase, from_s, until_s)| Rectangle::new([(x - 0.4, from_s), (x + 0.4, until_s)], colour(phase).filled());
        chart.draw_series(epoch.spans_s().map(piece))?;
    }
    let (left_px, top_px) = area.get_base_pixel();
    let size_px = if epochs.len() > 60 { 2 } else { 4 };
    for line in lines {
        if let Entry::Offline { how } = line.entry
            && how != Exit::End
            && let Some(place) = epochs.partition_point(|epoch| epoch.began_at_s < line.t).checked_sub(1)
            && line.t - epochs[place].began_at_s <= epochs[place].length_s()
        {
            let (x, y) = chart.backend_coord(&(place as f64, line.t - epochs[place].began_at_s));
            mark(area, (x - left_px, y - top_px), size_px, how)?;
        }
    }
    Ok(())
}

fn mark(area: &Area, at: (i32, i32), size_px: i32, how: Exit) -> Drawn {
    match how {
        Exit::Quit => {
            area.draw(&Circle::new(at, size_px, WHITE.filled())).and(area.draw(&Circle::new(at, size_px, INK)))
        }
        Exit::Sleep => area.draw(&TriangleMarker::new(at, size_px + 1, INK.filled())),
        _ => area.draw(&Cross::new(at, size_px, INK.stroke_width(size_px as u32 / 2))),
    }
}

/// In the order of the stack, from the top.
fn legend(area: &Area, epochs: &[Phased]) -> Drawn {
    let mut y = 22;
    for (&phase, mean_s) in mean_s(epochs).iter().rev() {
        key(area, (8, y), colour(phase), &format!("{}, {mean_s:.1} s", phase.name()))?;
        area.draw_text(meaning(phase), &text(14, MUTED, HPos::Left), (28, y + 17))?;
        y += 44;
    }
    for (how, label) in [(Exit::Quit, "a peer quits"), (Exit::Kill, "is killed"), (Exit::Sleep, "falls asleep")] {
        mark(area, (14, y + 8), 4, how)?;
        area.draw_text(label, &text(16, INK, HPos::Left), (28, y + 8))?;
        y += 22;
    }
    Ok(())
}

fn meaning(phase: Phase) -> &'static str {
    match phase {
        Phase::Computing => "until half the contributions are cut",
        Phase::Uploading => "until the owners hold enough samples",
        Phase::Gathering => "the groups' sums go to the second round",
        Phase::Drafting => "they are summed into the update",
        Phase::Fetching => "the proposer fetches it and steps",
        Phase::Voting => "the deciders do too, and seal it",
        Phase::Averaging => "the rest, where no stage is recorded",
    }
}
