//! A report's timeline as a picture: the rate above, the longest waits below, and faults across both.

use std::fmt::{self, Display, Formatter};

use crate::report::{Moment, Report};
use crate::table::{thousands, wait};

const WIDTH: f64 = 960.0;
const HEIGHT: f64 = 500.0;
const LEFT: f64 = 80.0;
const RIGHT: f64 = WIDTH - 20.0;
const PANEL_HEIGHT: f64 = 170.0;
const RATE_TOP: f64 = 70.0;
const WAIT_TOP: f64 = 290.0;
const BOTTOM: f64 = WAIT_TOP + PANEL_HEIGHT;

/// The scale of waits runs from 10^-1 to 10^5 ms.
const WAIT_DECADES: std::ops::RangeInclusive<i32> = -1..=5;

const BLUE: &str = "#1f6fb2";
const ORANGE: &str = "#d9822b";
const RED: &str = "#c23030";
const GREY: &str = "#555";

struct Timeline<'a>(&'a Report);

impl Report {
    /// The timeline, as an SVG document.
    pub fn svg(&self) -> String {
        Timeline(self).to_string()
    }
}

/// The least of 1, 2 and 5 times a power of ten that is at least `value`.
fn round_up(value: f64) -> f64 {
    let power = 10f64.powf(value.log10().floor());
    [1.0, 2.0, 5.0].into_iter().map(|m| m * power).find(|&round| round >= value).unwrap_or(10.0 * power)
}

fn text(f: &mut Formatter, (x, y): (f64, f64), anchor: &str, colour: &str, words: &str) -> fmt::Result {
    let words = words.replace('&', "&amp;").replace('<', "&lt;");
    writeln!(f, r#"<text x="{x:.1}" y="{y:.1}" text-anchor="{anchor}" fill="{colour}">{words}</text>"#)
}

fn grid_line(f: &mut Formatter, y: f64, label: &str) -> fmt::Result {
    writeln!(f, r#"<path d="M{LEFT} {y:.1}H{RIGHT}" stroke="gainsboro"/>"#)?;
    text(f, (LEFT - 6.0, y + 4.0), "end", GREY, label)
}

impl Timeline<'_> {
    fn x(&self, at_s: f64) -> f64 {
        LEFT + (RIGHT - LEFT) * (at_s / self.0.seconds).clamp(0.0, 1.0)
    }

    fn curve(&self, f: &mut Formatter, colour: &str, y: impl Fn(&Moment) -> f64) -> fmt::Result {
        write!(f, r#"<polyline fill="none" stroke="{colour}" stroke-width="1.2" points=""#)?;
        self.0
            .timeline
            .iter()
            .try_for_each(|moment| write!(f, "{:.1},{:.1} ", self.x(moment.at_s), y(moment)))?;
        writeln!(f, r#""/>"#)
    }

    fn rates(&self, f: &mut Formatter) -> fmt::Result {
        let highest = self.0.timeline.iter().map(|moment| moment.rate).fold(4.0, f64::max);
        let step = round_up(highest / 4.0);
        let y = |rate: f64| RATE_TOP + PANEL_HEIGHT * (1.0 - rate / (4.0 * step));
        (0..=4)
            .map(|line| f64::from(line) * step)
            .try_for_each(|rate| grid_line(f, y(rate), &thousands(rate)))?;
        text(f, (LEFT, RATE_TOP - 24.0), "start", GREY, "operations a second")?;
        self.curve(f, BLUE, |moment| y(moment.rate))
    }

    fn waits(&self, f: &mut Formatter) -> fmt::Result {
        let (low, high) = (f64::from(*WAIT_DECADES.start()), f64::from(*WAIT_DECADES.end()));
        let y = |ms: f64| BOTTOM - PANEL_HEIGHT * (ms.log10().clamp(low, high) - low) / (high - low);
        WAIT_DECADES.map(|decade| 10f64.powi(decade)).try_for_each(|ms| grid_line(f, y(ms), &wait(ms)))?;
        text(f, (LEFT, WAIT_TOP - 10.0), "start", ORANGE, "longest wait on a healthy node, for any file")?;
        self.curve(f, ORANGE, |moment| y(moment.longest_ms))?;
        if self.0.faults.is_empty() {
            return Ok(());
        }
        text(f, (RIGHT, WAIT_TOP - 10.0), "end", BLUE, "for files that the dead never touched")?;
        self.curve(f, BLUE, |moment| y(moment.longest_untouched_ms))
    }

    fn marks(&self, f: &mut Formatter) -> fmt::Result {
        let mut mark = |from_s, to_s, colour, label: &str| {
            let (x, height) = (self.x(from_s), BOTTOM - RATE_TOP);
            let width = self.x(to_s) - x;
            writeln!(
                f,
                r#"<path d="M{x:.1} {RATE_TOP}h{width:.1}v{height}H{x:.1}" fill="{colour}" opacity="0.08"/>"#
            )?;
            writeln!(f, r#"<path d="M{x:.1} {RATE_TOP}V{BOTTOM}" stroke="{colour}" stroke-dasharray="3"/>"#)?;
            text(f, (x, RATE_TOP - 6.0), "middle", colour, label)
        };
        for fault in &self.0.faults {
            mark(fault.at_s, fault.back_at_s.unwrap_or(self.0.seconds), RED, &fault.cause)?;
        }
        self.0.notes.iter().try_for_each(|(at_s, note)| mark(*at_s, *at_s, GREY, note))
    }
}

impl Display for Timeline<'_> {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        write!(f, r#"<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {HEIGHT}""#)?;
        writeln!(
            f,
            r#" font-family="sans-serif" font-size="12"><rect width="100%" height="100%" fill="white"/>"#
        )?;
        text(f, (WIDTH / 2.0, 22.0), "middle", "black", &self.0.title())?;
        self.rates(f)?;
        self.waits(f)?;
        self.marks(f)?;
        let step = round_up((self.0.seconds / 12.0).max(1.0));
        for at_s in (0..).map(|tick| f64::from(tick) * step).take_while(|&at_s| at_s <= self.0.seconds) {
            text(f, (self.x(at_s), BOTTOM + 18.0), "middle", GREY, &format!("{at_s} s"))?;
        }
        writeln!(f, "</svg>")
    }
}
