//! A [`Picture`] as three tables, on a terminal or as plain text.

use std::io;

use ratatui::crossterm::event::{self, Event, KeyCode, KeyEvent, KeyModifiers};
use ratatui::layout::{Constraint, Layout};
use ratatui::style::Stylize;
use ratatui::text::Line;
use ratatui::widgets::{Block, Paragraph};
use ratatui::{DefaultTerminal, Frame};
use tokio::sync::mpsc;

use crate::Picture;
use crate::picture::{Load, Node, Wait};
use crate::report::{Hot, Subject};

/// On a terminal, the tables of locks and of waits leave the rest of the height to the nodes.
const LOCK_ROWS_MAX: usize = 8;
const PAGE_ROWS: usize = 10;
const LONG_WAIT_SECONDS: f64 = 1.0;

struct Table {
    title: &'static str,
    heading: String,
    rows: Vec<Row>,
}

struct Row {
    text: String,
    is_alarming: bool,
}

/// The whole picture, with no row left out.
pub fn as_text(picture: &Picture) -> String {
    let mut lines = vec![summary(picture)];
    for Table { title, heading, rows } in tables(picture).into_iter().filter(|table| !table.rows.is_empty()) {
        lines.extend([String::new(), title.to_owned(), heading]);
        lines.extend(rows.into_iter().map(|row| row.text));
    }
    lines.join("\n")
}

/// The terminal, taken over until this is dropped.
pub struct Screen {
    terminal: DefaultTerminal,
    events: mpsc::UnboundedReceiver<Event>,
    first_node: usize,
}

impl Screen {
    /// Takes the terminal over.
    pub fn open() -> io::Result<Self> {
        let terminal = ratatui::try_init()?;
        let (sender, events) = mpsc::unbounded_channel();
        std::thread::spawn(move || while event::read().is_ok_and(|event| sender.send(event).is_ok()) {});
        Ok(Self { terminal, events, first_node: 0 })
    }

    /// Shows `picture` and follows the keys, until one of them says to quit. Cancel-safe.
    pub async fn show(&mut self, picture: &Picture) -> io::Result<()> {
        loop {
            self.first_node = self.first_node.min(picture.nodes.len().saturating_sub(1));
            self.terminal.draw(|frame| draw(frame, picture, self.first_node))?;
            let Some(event) = self.events.recv().await else { return Ok(()) };
            let Event::Key(KeyEvent { code, modifiers, .. }) = event else { continue };
            self.first_node = match code {
                KeyCode::Char('q') | KeyCode::Esc => return Ok(()),
                KeyCode::Char('c') if modifiers == KeyModifiers::CONTROL => return Ok(()),
                KeyCode::Down => self.first_node + 1,
                KeyCode::Up => self.first_node.saturating_sub(1),
                KeyCode::PageDown => self.first_node + PAGE_ROWS,
                KeyCode::PageUp => self.first_node.saturating_sub(PAGE_ROWS),
                _ => self.first_node,
            };
        }
    }
}

impl Drop for Screen {
    fn drop(&mut self) {
        ratatui::restore();
    }
}

fn draw(frame: &mut Frame, picture: &Picture, first_node: usize) {
    let [mut nodes, hot, waits] = tables(picture);
    nodes.rows.drain(..first_node);
    let rows_max = LOCK_ROWS_MAX.min(usize::from(frame.area().height) / 7);
    let height = |table: &Table| Constraint::Length(table.rows.len().min(rows_max) as u16 + 3);
    let heights = [Constraint::Length(1), Constraint::Fill(1), height(&hot), height(&waits)];
    let [top, areas @ ..] = Layout::vertical(heights).areas::<4>(frame.area());
    frame.render_widget(line(summary(picture), picture.trouble.is_some()).bold(), top);
    for (Table { title, heading, rows }, area) in [nodes, hot, waits].into_iter().zip(areas) {
        let rows = rows.into_iter().map(|row| line(row.text, row.is_alarming));
        let lines: Vec<_> = [Line::from(heading).bold()].into_iter().chain(rows).collect();
        frame.render_widget(Paragraph::new(lines).block(Block::bordered().title(title)), area);
    }
}

fn line(text: String, is_alarming: bool) -> Line<'static> {
    if is_alarming { Line::from(text).red() } else { Line::from(text) }
}

fn summary(Picture { volume, trouble, nodes, .. }: &Picture) -> String {
    let sum =
        |of: fn(&Load) -> f64| nodes.iter().flat_map(|node| &node.load).fold(0.0, |sum, it| sum + of(it));
    format!(
        "{}{} of {} nodes well, {:.0} calls/s, {:.1} MB/s read, {:.1} MB/s written, volume {volume}",
        trouble.as_ref().map_or(String::new(), |trouble| format!("{trouble}; ")),
        nodes.iter().filter(|node| node.is_well()).count(),
        nodes.len(),
        sum(|load| load.calls_per_second),
        sum(|load| load.read_bytes_per_second) / 1e6,
        sum(|load| load.written_bytes_per_second) / 1e6,
    )
}

fn tables(Picture { nodes, hot, waits, .. }: &Picture) -> [Table; 3] {
    let width = nodes.iter().map(|node| node.name.chars().count()).fold(8, usize::max);
    [
        Table {
            title: "Nodes",
            heading: format!(
                "{:width$} NODE   STATE      CALLS/s WAITS/s WAITING JOURNAL  LEASE COMMITS/s READ MB/s WRITE MB/s PATHS",
                "NAME"
            ),
            rows: nodes.iter().map(|node| node_row(node, width)).collect(),
        },
        Table {
            title: "Hottest locks",
            heading: "HANDOFFS/s  ASKS/s  WHAT".to_owned(),
            rows: hot.iter().map(hot_row).collect(),
        },
        Table {
            title: "Who waits for whom",
            heading: format!("  WAITED  {:width$}  {:width$}  MODE       WHAT", "NAME", "FOR"),
            rows: waits.iter().map(|wait| wait_row(wait, width)).collect(),
        },
    ]
}

fn node_row(node: &Node, width: usize) -> Row {
    let load = node.load.as_ref().map_or("does not answer".to_owned(), |load| {
        format!(
            "{:7.0} {:7.0} {:7} {:6.0}% {:4.0}ms {:9.0} {:9.1} {:10.1} {:3}/{}",
            load.calls_per_second,
            load.lock_waits_per_second,
            load.waiting,
            load.journal_used_percent,
            load.lease_seconds * 1e3,
            load.commits_per_second,
            load.read_bytes_per_second / 1e6,
            load.written_bytes_per_second / 1e6,
            load.ready_paths,
            load.paths,
        )
    });
    let state = format!("{:?}", node.state).to_lowercase();
    Row {
        text: format!("{:width$} {:6} {state:10} {load}", node.name, node.node),
        is_alarming: !node.is_well() || node.load.as_ref().is_some_and(|load| load.ready_paths < load.paths),
    }
}

fn hot_row(hot: &Hot) -> Row {
    let text =
        format!("{:10.0} {:7.0}  {}", hot.handoffs_per_second, hot.asks_per_second, what(&hot.subject));
    Row { text, is_alarming: false }
}

fn wait_row(Wait { name, on_name, waiting }: &Wait, width: usize) -> Row {
    let on = on_name.as_deref().or(waiting.on.as_deref()).unwrap_or("keepers");
    let (seconds, mode, what) = (waiting.waited_seconds, &waiting.mode, what(&waiting.subject));
    let note = if waiting.stalled { ", held by a suspected or dead node" } else { "" };
    Row {
        text: format!("{seconds:7.3}s  {name:width$}  {on:width$}  {mode:9}  {what}{note}"),
        is_alarming: waiting.stalled || seconds >= LONG_WAIT_SECONDS,
    }
}

fn what(Subject { lock, path }: &Subject) -> String {
    path.as_ref().map_or(lock.clone(), |path| format!("{path} ({lock})"))
}
