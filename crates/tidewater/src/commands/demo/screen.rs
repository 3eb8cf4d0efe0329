//! The demo on a terminal.

use std::io::{self, IsTerminal};
use std::time::Duration;

use indicatif::HumanCount;
use ratatui::crossterm::event::{self, Event, KeyCode, KeyModifiers};
use ratatui::crossterm::terminal;
use ratatui::layout::Constraint::{Fill, Length};
use ratatui::layout::{Layout, Rect};
use ratatui::style::{Color, Stylize};
use ratatui::symbols::Marker;
use ratatui::text::{Line, Text};
use ratatui::widgets::{Axis, Block, BorderType, Chart, Dataset, GraphType, Padding, Row, Table};
use ratatui::{DefaultTerminal, Frame};
use tidewater_bench::Second;

use super::Scene;

/// The charts are at least this many seconds wide, so that the first few do not fill them.
const SPAN_SECONDS_MIN: f64 = 30.0;
/// With less room than this, words run together and the panels are empty.
const COLUMNS_MIN: u16 = 72;
const ROWS_MIN: u16 = 16;

/// The whole terminal, until this is dropped.
pub struct Screen(DefaultTerminal);

impl Screen {
    /// `None` if the output is no terminal, or too small a one.
    /// A container's or a serial line's often has no size at all.
    pub fn open() -> io::Result<Option<Self>> {
        let has_room = |(columns, rows)| columns >= COLUMNS_MIN && rows >= ROWS_MIN;
        let is_usable = io::stdout().is_terminal() && terminal::size().is_ok_and(has_room);
        is_usable.then(|| ratatui::try_init().map(Self)).transpose()
    }

    pub fn is_dismissed() -> io::Result<bool> {
        while event::poll(Duration::ZERO)? {
            if let Event::Key(key) = event::read()?
                && matches!(
                    (key.code, key.modifiers),
                    (KeyCode::Char('q') | KeyCode::Esc, _) | (KeyCode::Char('c'), KeyModifiers::CONTROL)
                )
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub fn draw(&mut self, scene: &Scene, gateway: &str, commands: &[String]) -> io::Result<()> {
        self.0.draw(|frame| draw(frame, scene, gateway, commands)).map(drop)
    }
}

impl Drop for Screen {
    fn drop(&mut self) {
        ratatui::restore();
    }
}

fn draw(frame: &mut Frame, scene: &Scene, gateway: &str, commands: &[String]) {
    let rows = [Length(2), Length(3), Fill(1), Fill(1), Length(commands.len() as u16 + 1)];
    let [title, figures, charts, rings, footer] = Layout::vertical(rows).horizontal_margin(1).areas(frame.area());
    let doing =
        if scene.is_loading { "loading a week of simulated calls" } else { "scoring simulated calls as they come" };
    frame.render_widget(Line::from(vec!["Tidewater  ".bold().cyan(), doing.into()]), title);
    frame.render_widget(Line::from("q or Ctrl-C stops").dim().right_aligned(), title);
    draw_figures(frame, figures, scene);

    let cut = |second: &Second| second.cut.filter(|_| second.edges > Some(0)).map(|cut| 100.0 * cut);
    let [left, right] = Layout::horizontal([Fill(1); 2]).spacing(1).areas(charts);
    draw_chart(frame, left, "Edges that cross workers, %", Color::Cyan, &scene.history, cut);
    draw_chart(frame, right, "Slowest call to score, ms", Color::Green, &scene.history, |it| it.freshness_max_ms);
    frame.render_widget(ring_table(scene), rings);

    let lines = commands.iter().map(|command| Line::from(format!("  {command}")).yellow());
    let invitation = ["Open the console at ".into(), format!("{gateway}/").bold().cyan(), " or try:".into()];
    frame.render_widget(Text::from_iter([Line::from(invitation.to_vec())].into_iter().chain(lines)), footer);
}

fn draw_figures(frame: &mut Frame, area: Rect, scene: &Scene) {
    let status = &scene.status.value;
    let figures = [
        ("superstep", HumanCount(scene.status.superstep).to_string()),
        ("freshness", scene.freshness()),
        ("updates/s", scene.rate().to_string()),
        ("edges", HumanCount(status.edges).to_string()),
        ("cut", format!("{:.1}%", 100.0 * status.cut)),
        ("imbalance", format!("{:.2}", status.imbalance)),
        ("moves", HumanCount(status.moves).to_string()),
    ];
    let places: [Rect; 7] = Layout::horizontal([Fill(1); 7]).areas(area);
    for ((name, value), place) in figures.into_iter().zip(places) {
        frame.render_widget(Text::from(vec![Line::from(name).dim(), Line::from(value).bold()]), place);
    }
}

fn draw_chart(
    frame: &mut Frame,
    area: Rect,
    title: &str,
    color: Color,
    history: &[Second],
    value: fn(&Second) -> Option<f64>,
) {
    let points: Vec<_> = history.iter().filter_map(|second| Some((second.second as f64, value(second)?))).collect();
    let first = history.first().map_or(0.0, |second| second.second as f64);
    let last = first + (history.len() as f64).max(SPAN_SECONDS_MIN);
    let top = (points.iter().map(|&(_, value)| value).fold(1.0, f64::max) / 20.0).ceil() * 20.0;
    let line = Dataset::default().data(&points).marker(Marker::Braille).graph_type(GraphType::Line).fg(color);
    let chart = Chart::new(vec![line])
        .block(panel(title))
        .x_axis(Axis::default().bounds([first, last]).labels([first, last].map(|at| format!("{at} s"))).dark_gray())
        .y_axis(Axis::default().bounds([0.0, top]).labels([0.0, top / 2.0, top].map(|it| it.to_string())).dark_gray());
    frame.render_widget(chart, area);
}

fn ring_table(scene: &Scene) -> Table<'static> {
    let rows = scene.rings.iter().map(|&(ring, is_planted)| {
        let truth = if is_planted { "a planted ring".red() } else { "honest people".dim() };
        let numbers = [ring.label, ring.score, ring.size, ring.flagged].map(|number| number.to_string().into());
        Row::new(numbers.into_iter().chain([truth]))
    });
    Table::new(rows, [Length(14), Length(7), Length(9), Length(9), Fill(1)])
        .header(Row::new(["community", "score", "members", "flagged", "the simulation made it"]).dim())
        .block(panel("Most suspicious communities"))
}

fn panel(title: &str) -> Block<'static> {
    Block::bordered()
        .border_type(BorderType::Rounded)
        .border_style(Color::DarkGray)
        .padding(Padding::horizontal(1))
        .title(format!(" {title} ").reset())
}
