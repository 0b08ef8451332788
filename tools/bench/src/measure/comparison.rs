//! The figures of every run side by side: as a Markdown table, and as a picture.

use std::fmt::{self, Display, Formatter};

use super::options::System;
use super::trial::Outcome;
use crate::{Figure, Report, Unit};

const WIDTH: usize = 960;
const BARS_LEFT: f64 = 330.0;
const BAR_WIDTH_MAX: f64 = 520.0;
const LINE_HEIGHT: usize = 15;
const COLOURS: [&str; 4] = ["#1f6fb2", "#d9822b", "#5a9a5a", "#8a6bb0"];

pub struct Comparison {
    systems: Vec<String>,
    rows: Vec<Row>,
    /// Each names its case and system.
    troubles: Vec<String>,
}

/// One figure of one case.
struct Row {
    case: String,
    name: String,
    /// For each system, its runs.
    cells: Vec<Vec<Figure>>,
}

/// The lower of the two, if there is an even number of runs.
fn median(runs: &[Figure]) -> Option<&Figure> {
    let mut runs: Vec<_> = runs.iter().collect();
    runs.sort_by(|a, b| a.value.total_cmp(&b.value));
    runs.get(runs.len().checked_sub(1)? / 2).copied()
}

fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;")
}

impl Comparison {
    pub fn new(systems: &[(String, System)]) -> Comparison {
        let systems = systems.iter().map(|(name, _)| name.clone()).collect();
        Comparison { systems, rows: Vec::new(), troubles: Vec::new() }
    }

    pub fn add(&mut self, case: &str, column: usize, outcome: &Outcome) {
        for figure in outcome.report.iter().flat_map(Report::figures) {
            let known = self.rows.iter().position(|row| row.case == case && row.name == figure.name);
            let place = known.unwrap_or_else(|| {
                let cells = vec![Vec::new(); self.systems.len()];
                self.rows.push(Row { case: case.into(), name: figure.name.clone(), cells });
                self.rows.len() - 1
            });
            self.rows[place].cells[column].push(figure);
        }
        let system = &self.systems[column];
        self.troubles
            .extend(outcome.troubles.first().map(|trouble| format!("{system}, {case}: {trouble:#}")));
    }

    /// A group of bars for each figure, at its own scale. A bar is the median, and a tick is a run.
    pub fn svg(&self) -> String {
        let (mut shapes, mut y) = (String::new(), 2 * LINE_HEIGHT);
        let text = |x: f64, y: usize, style: &str, words: &str| {
            format!("<text x=\"{x:.0}\" y=\"{y}\" {style}>{}</text>\n", escape(words))
        };
        let colours = || COLOURS.iter().cycle().map(|colour| format!("fill=\"{colour}\""));
        for ((system, colour), place) in self.systems.iter().zip(colours()).zip(0..) {
            shapes += &text(BARS_LEFT + 140.0 * f64::from(place), LINE_HEIGHT, &colour, system);
        }
        for row in &self.rows {
            let runs = || row.cells.iter().flatten();
            let better = match runs().next().map(|figure| figure.unit) {
                Some(Unit::Rate) => "more is better",
                Some(Unit::Milliseconds) => "less is better",
                _ => continue,
            };
            let scale = BAR_WIDTH_MAX / runs().map(|figure| figure.value).fold(f64::MIN_POSITIVE, f64::max);
            let label =
                |y, style, words| text(BARS_LEFT - 8.0, y, &format!("text-anchor=\"end\" {style}"), words);
            shapes += &label(y + 10, "", &row.case);
            let name = format!("{} ({better})", row.name);
            shapes += &label(y + 10 + LINE_HEIGHT, "fill=\"#555\"", &name);
            for ((runs, colour), top) in row.cells.iter().zip(colours()).zip((y..).step_by(LINE_HEIGHT)) {
                let Some(median) = median(runs) else { continue };
                let width = median.value * scale;
                shapes += &format!("<path d=\"M{BARS_LEFT} {top}h{width:.0}v12H{BARS_LEFT}\" {colour}/>\n");
                let ticks = runs.iter().map(|run| BARS_LEFT + run.value * scale);
                shapes.extend(
                    ticks.clone().map(|x| format!("<path d=\"M{x:.0} {top}v12\" stroke=\"black\"/>")),
                );
                shapes += &text(ticks.fold(0.0, f64::max) + 6.0, top + 10, &colour, &median.to_string());
            }
            y += LINE_HEIGHT * self.systems.len().max(2) + 8;
        }
        format!(
            "<svg xmlns=\"http://www.w3.org/2000/svg\" viewBox=\"0 0 {WIDTH} {y}\" font-family=\"sans-serif\" \
             font-size=\"12\"><rect width=\"100%\" height=\"100%\" fill=\"white\"/>\n{shapes}</svg>\n"
        )
    }
}

impl Display for Comparison {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        writeln!(f, "| | | {} |\n|---|---|{}", self.systems.join(" | "), "---|".repeat(self.systems.len()))?;
        for rows in self.rows.chunk_by(|a, b| a.case == b.case) {
            for (place, row) in rows.iter().enumerate() {
                write!(f, "| {} | {} |", if place == 0 { &row.case } else { "" }, row.name)?;
                for runs in &row.cells {
                    write!(f, " {} |", runs.iter().map(Figure::to_string).collect::<Vec<_>>().join(" / "))?;
                }
                writeln!(f)?;
            }
        }
        self.troubles.iter().try_for_each(|trouble| writeln!(f, "\nTROUBLE: {trouble}"))
    }
}
