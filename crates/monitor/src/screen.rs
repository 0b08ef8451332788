//! A [`Picture`] as tables of 80 columns, on a terminal or as plain text.

use std::io;

use ratatui::crossterm::event::{self, Event, KeyCode, KeyEvent, KeyModifiers};
use ratatui::layout::{Constraint, Layout};
use ratatui::style::Stylize;
use ratatui::text::Line;
use ratatui::widgets::{Block, Paragraph};
use ratatui::{DefaultTerminal, Frame};
use tokio::sync::mpsc;

use crate::Picture;
use crate::causes::Causes;
use crate::picture::{Gone, Load, Node, User, Wait};
use crate::report::{Hot, Job, Subject};

/// On a terminal, the other tables leave the rest of the height to the nodes.
const LOCK_ROWS_MAX: usize = 8;
const USERS_FROM_HEIGHT: u16 = 40;
/// What 80 leave within a border.
const COLUMNS: usize = 78;
const NAME_COLUMNS: usize = 10;
const PAGE_ROWS: usize = 10;
const LONG_WAIT_SECONDS: f64 = 1.0;
/// An idle node's own work stays below this.
const IDLE_CALLS: f64 = 0.02;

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
    let mut lines = summary(picture).to_vec();
    for Table { title, heading, rows } in
        tables(picture, usize::MAX).into_iter().filter(|table| !table.rows.is_empty())
    {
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
    #[allmend_env::boxed]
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
    let [mut nodes, users, jobs, hot, waits] = tables(picture, 2);
    nodes.rows.drain(..first_node);
    let rows_max = LOCK_ROWS_MAX.min(usize::from(frame.area().height) / 10);
    let height = |table: &Table| Constraint::Length(table.rows.len().min(rows_max) as u16 + 3);
    // On a short terminal, the jobs say more than their users.
    let of_users =
        if frame.area().height < USERS_FROM_HEIGHT { Constraint::Length(0) } else { height(&users) };
    let heights =
        [Constraint::Length(4), Constraint::Fill(1), of_users, height(&jobs), height(&hot), height(&waits)];
    let [top, areas @ ..] = Layout::vertical(heights).areas::<6>(frame.area());
    let lines = summary(picture).map(|text| line(text, picture.trouble.is_some()).bold());
    frame.render_widget(Paragraph::new(lines.to_vec()), top);
    for (Table { title, heading, rows }, area) in [nodes, users, jobs, hot, waits].into_iter().zip(areas) {
        let rows = rows.into_iter().map(|row| line(row.text, row.is_alarming));
        let lines: Vec<_> = [Line::from(heading).bold()].into_iter().chain(rows).collect();
        frame.render_widget(Paragraph::new(lines).block(Block::bordered().title(title)), area);
    }
}

fn line(text: String, is_alarming: bool) -> Line<'static> {
    if is_alarming { Line::from(text).red() } else { Line::from(text) }
}

/// The lines above the tables.
fn summary(Picture { volume, trouble, nodes, gone, capacity, .. }: &Picture) -> [String; 4] {
    let sum =
        |of: fn(&Load) -> f64| nodes.iter().flat_map(|node| &node.load).fold(0.0, |sum, it| sum + of(it));
    let load = format!(
        "{} of {} nodes well, {:.0} calls/s, {:.1} MB/s read, {:.1} MB/s written",
        nodes.iter().filter(|node| node.is_well()).count(),
        nodes.len() + gone.len(),
        sum(|load| load.calls_per_second),
        sum(|load| load.read_bytes_per_second) / 1e6,
        sum(|load| load.written_bytes_per_second) / 1e6,
    );
    let state = trouble.clone().or(capacity.map(|it| it.to_string())).unwrap_or("size unknown".to_owned());
    [load, format!("volume {volume:.8}: {state}"), disk_latency(nodes), waiting(nodes)]
}

/// What the calls of all nodes wait for, the largest share first.
fn waiting(nodes: &[Node]) -> String {
    let loads = || nodes.iter().flat_map(|node| &node.load);
    let mut causes = Causes::from_fn(|it| loads().map(|load| load.calls_waiting_for.get(it)).sum()).named();
    causes.sort_by(|left, right| right.1.total_cmp(&left.1));
    let calls: f64 = causes.iter().map(|(_, calls)| calls).sum();
    if calls <= IDLE_CALLS * loads().count() as f64 {
        return "waiting: hardly any call".to_owned();
    }
    let shares = causes.map(|(cause, share)| format!("{cause} {:.0}%", 100.0 * share / calls));
    format!("waiting: {calls:.1} calls, for {}", shares.join(", "))
}

/// The median node's times show a slow array, and the slowest node's a bad link.
fn disk_latency(nodes: &[Node]) -> String {
    let sorted = |of: &dyn Fn(&Load) -> Option<f64>| {
        let time = |node: &'_ Node| Some((1e3 * of(node.load.as_ref()?)?, name_cell(&node.name)));
        let mut times: Vec<_> = nodes.iter().filter_map(time).collect();
        times.sort_by(|left, right| left.0.total_cmp(&right.0));
        times
    };
    let (reads, writes) = (sorted(&|load| load.disk_read_seconds), sorted(&|load| load.disk_write_seconds));
    let median = |times: &[(f64, String)]| times.get(times.len().saturating_sub(1) / 2).map(|it| it.0);
    let luns = nodes.iter().flat_map(|node| &node.load).map(|load| load.lun_seconds.len()).max().unwrap_or(0);
    let of_lun = |lun: usize| {
        let time = |kind: usize| median(&sorted(&|load| load.lun_seconds.get(lun)?[kind]));
        let [read, write] = [0, 1].map(|kind| time(kind).map_or("-".to_owned(), |ms| format!("{ms:.1}")));
        format!("{lun}: {read}/{write}")
    };
    match (median(&reads), median(&writes), writes.last()) {
        (.., Some((worst, name))) if luns > 1 => format!(
            "ms a read/write on LUN {}; slowest {} with {worst:.1}",
            Vec::from_iter((0..luns).map(of_lun)).join(", "),
            name.trim_end()
        ),
        (Some(read), Some(write), Some((worst, name))) => {
            format!(
                "disk: {read:.1} ms a read, {write:.1} ms a write; slowest {} with {worst:.1} ms",
                name.trim_end()
            )
        }
        _ => "disk: no node has timed a read and a write".to_owned(),
    }
}

fn tables(Picture { nodes, gone, users, jobs, hot, waits, .. }: &Picture, job_rows_max: usize) -> [Table; 5] {
    [
        Table {
            title: "Nodes",
            heading: format!(
                "{:NAME_COLUMNS$} NODE   STATE      CALLS/s    P99 WAITING JRNL RD MB/s WR MB/s PATHS",
                "NAME"
            ),
            rows: gone.iter().map(gone_row).chain(nodes.iter().flat_map(node_rows)).collect(),
        },
        Table {
            title: "Busiest users",
            heading: "       UID CALLS/s    MB/s".to_owned(),
            rows: users.iter().map(user_row).collect(),
        },
        Table {
            title: "Busiest jobs",
            heading: format!(
                "{:NAME_COLUMNS$}     PID CALLS/s    MB/s  COMMAND, AND ITS BUSIEST FILES",
                "NAME"
            ),
            rows: jobs.iter().flat_map(|job| job_rows(job).take(job_rows_max)).collect(),
        },
        Table {
            title: "Hottest locks",
            heading: "HANDOFFS/s  ASKS/s  WHAT".to_owned(),
            rows: hot.iter().map(hot_row).collect(),
        },
        Table {
            title: "Who waits for whom",
            heading: format!("  WAITED {:NAME_COLUMNS$} {:NAME_COLUMNS$} MODE      WHAT", "NAME", "FOR"),
            rows: waits.iter().map(wait_row).collect(),
        },
    ]
}

fn gone_row(Gone { node, name, seconds_ago }: &Gone) -> Row {
    let text = format!(
        "{} {node:6} dead       recovered {} min ago, and not back",
        name_cell(name),
        seconds_ago / 60
    );
    Row { text, is_alarming: true }
}

fn node_rows(node: &Node) -> impl Iterator<Item = Row> {
    let layout = textwrap::Options::new(COLUMNS).initial_indent("  UNSAFE: ").subsequent_indent("  ");
    let alerts = node.alerts.iter().flat_map(move |reason| textwrap::wrap(reason, layout.clone()));
    [node_row(node)]
        .into_iter()
        .chain(alerts.map(|text| Row { text: end_of(&text, COLUMNS), is_alarming: true }))
}

fn node_row(node: &Node) -> Row {
    let load = node.load.as_ref().map_or("does not answer".to_owned(), |load| {
        format!(
            "{:7.0} {:>6} {:7} {:3.0}% {:7.1} {:7.1} {:3}/{}",
            load.calls_per_second,
            match load.p99_seconds {
                None => "-".to_owned(),
                Some(seconds @ 1.0..) => format!("{seconds}s"),
                Some(seconds) => format!("{}ms", (seconds * 1e6).round() / 1e3),
            },
            load.waiting,
            load.journal_used_percent,
            load.read_bytes_per_second / 1e6,
            load.written_bytes_per_second / 1e6,
            load.ready_paths,
            load.paths,
        )
    });
    let state = match &node.load {
        Some(load) if load.lease_seconds == 0.0 => "no lease".to_owned(),
        _ => format!("{:?}", node.state).to_lowercase(),
    };
    Row {
        text: format!("{} {:6} {state:10} {load}", name_cell(&node.name), node.node),
        is_alarming: !node.is_well() || node.load.as_ref().is_some_and(|load| load.ready_paths < load.paths),
    }
}

fn user_row(User { uid, calls_per_second, bytes_per_second }: &User) -> Row {
    Row {
        text: format!("{uid:10} {calls_per_second:7.0} {:7.1}", bytes_per_second / 1e6),
        is_alarming: false,
    }
}

/// The start of a command says most, and the end of a path.
fn job_rows(job: &Job) -> impl Iterator<Item = Row> {
    let rates = |calls: f64, bytes: f64| format!("{calls:7.0} {:7.1}  ", bytes / 1e6);
    let start = format!(
        "{} {:7} {}",
        name_cell(&job.name),
        job.pid,
        rates(job.calls_per_second, job.bytes_per_second)
    );
    let indent = start.chars().count();
    let room = COLUMNS.saturating_sub(indent);
    let directory = job.command.split(' ').next().and_then(|program| program.rfind('/'));
    let command = String::from_iter(job.command[directory.map_or(0, |end| end + 1)..].chars().take(room));
    let files = job.files.iter().map(move |file| {
        format!(
            "{:>indent$}{}",
            rates(file.calls_per_second, file.bytes_per_second),
            end_of(&file.path, room)
        )
    });
    [start + &end_of(&command, room)].into_iter().chain(files).map(|text| Row { text, is_alarming: false })
}

fn hot_row(hot: &Hot) -> Row {
    let rates = format!("{:10.0} {:7.0}  ", hot.handoffs_per_second, hot.asks_per_second);
    Row { text: followed_by(rates, &hot.subject), is_alarming: false }
}

fn wait_row(Wait { name, on_name, waiting }: &Wait) -> Row {
    let on = on_name.as_deref().or(waiting.on.as_deref()).unwrap_or("keepers");
    let (seconds, mode) = (waiting.waited_seconds, &waiting.mode);
    let note = if waiting.stalled { "stalled: " } else { "" };
    let start = format!("{seconds:7.3}s {} {} {mode:9} {note}", name_cell(name), name_cell(on));
    Row {
        text: followed_by(start, &waiting.subject),
        is_alarming: waiting.stalled || seconds >= LONG_WAIT_SECONDS,
    }
}

/// Ends a row with as much of `subject` as fits.
fn followed_by(start: String, Subject { lock, path }: &Subject) -> String {
    let what = end_of(path.as_ref().unwrap_or(lock), COLUMNS.saturating_sub(start.chars().count()));
    start + &what
}

/// A host's name without its domain. Names mostly differ at their ends.
fn name_cell(name: &str) -> String {
    let host = name.split_once('.').filter(|_| name.len() > NAME_COLUMNS).map_or(name, |(host, _)| host);
    format!("{:NAME_COLUMNS$}", end_of(host, NAME_COLUMNS))
}

/// The end of `text`, in at most `columns`. Users choose the names of files, so no control character is shown.
fn end_of(text: &str, columns: usize) -> String {
    let shown: Vec<_> = text.chars().map(|it| if it.is_control() { '?' } else { it }).collect();
    match shown.len().saturating_sub(columns) {
        0 => shown.into_iter().collect(),
        excess => ['…'].into_iter().chain(shown.into_iter().skip(excess + 1)).collect(),
    }
}
