//! The first page of the help. Clap lists subcommands under one heading, which for dozens of them says nothing.

use std::fmt::Write;

use clap::Command;
use clap::builder::StyledStr;

/// A heading, and the names of its commands with spaces between them.
pub type Heading = (&'static str, &'static str);

/// The commands that are not hidden, under each heading. The last also gets those that no heading names.
pub fn sorted<'a>(command: &'a Command, headings: &[Heading]) -> Vec<(&'static str, Vec<&'a Command>)> {
    let mut left = Vec::from_iter(command.get_subcommands().filter(|it| !it.is_hide_set()));
    let mut sorted = Vec::new();
    for &(heading, names) in headings {
        let take = |name| left.iter().position(|it| it.get_name() == name).map(|place| left.remove(place));
        sorted.push((heading, Vec::from_iter(names.split(' ').filter_map(take))));
    }
    if let Some((_, last)) = sorted.last_mut() {
        last.append(&mut left);
    }
    sorted
}

/// Has the help list the subcommands under these headings.
pub fn with_headings(command: Command, headings: &[Heading]) -> Command {
    let (header, literal) = (command.get_styles().get_header(), command.get_styles().get_literal());
    let width = command.get_subcommands().map(|it| it.get_name().len()).max().unwrap_or(0);
    let mut list = StyledStr::new();
    for (heading, commands) in sorted(&command, headings) {
        _ = writeln!(list, "{header}{heading}:{header:#}");
        for it in commands {
            let about = it.get_about().cloned().unwrap_or_default();
            _ = writeln!(list, "  {literal}{:width$}{literal:#}  {about}", it.get_name());
        }
        list.push_str("\n");
    }
    _ = write!(list, "{header}Options:{header:#}");
    let template = "{about-with-newline}\n{usage-heading} {usage}{after-help}\n{options}";
    command.after_help(list).help_template(template)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_command_that_is_not_hidden_is_listed_once_even_if_no_heading_names_it() {
        let named = ["new", "stop", "start", "secret"].map(|it| Command::new(it).about("Act").hide(it == "secret"));
        let command = Command::new("tool").subcommands(named);
        let help = with_headings(command, &[("First", "start"), ("Others", "stop")]).render_help().to_string();
        assert!(
            help.contains("First:\n  start   Act\n\nOthers:\n  stop    Act\n  new     Act\n\nOptions:\n"),
            "{help}"
        );
        assert!(!help.contains("secret"), "{help}");
    }
}
