//! What all plots share: the white page, its heading, its legend, its grid, the type and the colours.

use std::io;

use plotters::chart::MeshStyle;
use plotters::coord::Shift;
use plotters::coord::ranged1d::ValueFormatter;
use plotters::coord::types::RangedCoordf64;
use plotters::prelude::*;
use plotters::style::text_anchor::{HPos, Pos, VPos};

use crate::report::Phase;

pub(super) type Area<'a> = DrawingArea<SVGBackend<'a>, Shift>;
pub(super) type Drawn<T = ()> = Result<T, DrawingAreaErrorKind<io::Error>>;

pub(super) const WIDTH_PX: u32 = 960;
pub(super) const MARGIN_PX: i32 = 24;
const HEADING_PX: u32 = 68;

pub(super) const INK: RGBColor = RGBColor(0x22, 0x28, 0x30);
pub(super) const MUTED: RGBColor = RGBColor(0x62, 0x6b, 0x76);
pub(super) const GRID: RGBColor = RGBColor(0xe6, 0xe9, 0xed);

/// The hues are Okabe and Ito's, which colour-blind readers can tell apart.
pub(super) fn colour(phase: Phase) -> RGBColor {
    match phase {
        Phase::Computing => RGBColor(0x3f, 0xb5, 0x92),
        Phase::Uploading => RGBColor(0x56, 0xb4, 0xe9),
        Phase::Gathering => RGBColor(0x00, 0x72, 0xb2),
        Phase::Drafting => RGBColor(0xcc, 0x79, 0xa7),
        Phase::Fetching => RGBColor(0xf0, 0xb0, 0x30),
        Phase::Voting => RGBColor(0xd5, 0x5e, 0x00),
        Phase::Averaging => RGBColor(0xa9, 0xb2, 0xbd),
    }
}

/// Text that is centred on its line, and begins, is centred or ends at its point.
pub(super) fn text(size: u32, colour: RGBColor, anchor: HPos) -> TextStyle<'static> {
    ("Helvetica, Arial, sans-serif", size).into_font().color(&colour).pos(Pos::new(anchor, VPos::Center))
}

/// A number on an axis, with no more digits than it needs.
pub(super) fn tick(value: &f64) -> String {
    ((value * 1e3).round() / 1e3 + 0.0).to_string()
}

/// Faint level lines and grey labels. The caller names the axes, and draws it.
pub(super) fn mesh<'a, 'b, 'svg, X: Ranged<ValueType = f64> + ValueFormatter<f64>>(
    chart: &'b mut ChartContext<'a, SVGBackend<'svg>, Cartesian2d<X, RangedCoordf64>>,
) -> MeshStyle<'a, 'b, X, RangedCoordf64, SVGBackend<'svg>> {
    let mut mesh = chart.configure_mesh();
    mesh.disable_x_mesh().max_light_lines(0).bold_line_style(GRID).axis_style(GRID);
    mesh.label_style(text(15, MUTED, HPos::Center)).y_label_formatter(&tick);
    mesh
}

/// A page with a heading, below which `body` draws.
pub(super) fn page(height_px: u32, title: &str, subtitle: &str, body: impl FnOnce(Area) -> Drawn) -> Drawn<String> {
    let mut svg = String::new();
    {
        let page = SVGBackend::with_string(&mut svg, (WIDTH_PX, height_px)).into_drawing_area();
        page.fill(&WHITE)?;
        page.draw_text(title, &text(23, INK, HPos::Left), (MARGIN_PX, 26))?;
        page.draw_text(subtitle, &text(16, MUTED, HPos::Left), (MARGIN_PX, 51))?;
        body(page.split_vertically(HEADING_PX).1)?;
        page.present()?;
    }
    Ok(svg)
}

/// A swatch in a legend, with its label to the right.
pub(super) fn key(area: &Area, (x, y): (i32, i32), colour: impl Color, label: &str) -> Drawn {
    area.draw(&Rectangle::new([(x, y - 7), (x + 13, y + 6)], colour.filled()))?;
    area.draw_text(label, &text(16, INK, HPos::Left), (x + 20, y))
}
