//! The plot of dashboard p99 over time, with faults marked.

use std::path::Path;

use anyhow::Result;
use plotters::prelude::*;

use super::{Quantiles, Report};

const SIZE_PIXELS: (u32, u32) = (960, 400);
const FONT: (&str, u32) = ("sans-serif", 14);
const GRAY: RGBColor = RGBColor(170, 170, 170);

/// Draws each window's p99 at the time that the window ends. Infinity is drawn at the top edge.
pub(super) fn draw_plot(report: &Report, path: &Path) -> Result<()> {
    let values = report.seconds.iter().map(|second| second.p99_millis);
    let top = 1.2 * values.filter(|millis| millis.is_finite()).fold(1.0, f64::max);
    let list_points = |windows: &[Quantiles], length: usize| -> Vec<(f64, f64)> {
        let windows = windows.iter().enumerate().filter(|(_, window)| window.count > 0);
        windows
            .map(|(start, window)| ((start + length) as f64, window.p99_millis.min(top)))
            .collect()
    };

    let area = SVGBackend::new(path, SIZE_PIXELS).into_drawing_area();
    area.fill(&WHITE)?;
    let mut chart = ChartBuilder::on(&area)
        .margin(16)
        .x_label_area_size(40)
        .y_label_area_size(70)
        .build_cartesian_2d(0.0..report.seconds.len() as f64, 0.0..top)?;
    chart
        .configure_mesh()
        .max_light_lines(0)
        .label_style(FONT)
        .x_desc("Seconds since the warm-up")
        .y_desc("Dashboard p99 (ms; top edge: no answer)")
        .draw()?;

    for (windows, length, color) in
        [(&report.seconds, 1, GRAY), (&report.windows, report.window_seconds, BLUE)]
    {
        chart
            .draw_series(
                LineSeries::new(list_points(windows, length), color.filled()).point_size(2),
            )?
            .label(format!("Last {length} s"))
            .legend(move |(x, y)| PathElement::new([(x, y), (x + 16, y)], color));
    }
    let faults = report.run.faults.iter().filter(|fault| fault.action != "replace");
    for (index, fault) in faults.enumerate() {
        let time = (fault.time_micros - report.run.start_micros) as f64 / 1e6;
        // Neighbouring labels go on different lines.
        let label_height = top * (0.99 - 0.05 * (index % 3) as f64);
        let style = FONT.into_font().color(&RED);
        chart.draw_series([PathElement::new([(time, 0.0), (time, top)], RED.mix(0.5))])?;
        chart.draw_series([Text::new(fault.action.clone(), (time, label_height), style)])?;
    }
    chart
        .configure_series_labels()
        .position(SeriesLabelPosition::LowerRight)
        .label_font(FONT)
        .background_style(WHITE.mix(0.8))
        .draw()?;
    Ok(area.present()?)
}
