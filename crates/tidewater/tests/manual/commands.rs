//! Every command and option, from their help.

use std::collections::BTreeMap;

use clap::builder::StyledStr;
use clap::{Arg, Command};
use itertools::Itertools;
use tidewater::{HEADINGS, command_line};
use tidewater_command::help::sorted;

use crate::{assert_current, sentence, table};

const INTRODUCTION: &str = "# Commands

This page lists every command of `tidewater` with its options. `tidewater COMMAND --help` prints the same.
Options that many commands take are explained once, under [shared options](#shared-options).";

/// An option that so many commands take, with the same meaning, is explained once.
const SHARED_BY: usize = 6;

type Row = [String; 2];

/// What the help says of an option, with its choices and its default.
pub fn meaning(option: &Arg) -> String {
    let mut said = paragraphs(option.get_long_help().or(option.get_help()));
    if option.get_action().takes_values() && option.get_num_args().is_none_or(|count| count.takes_values()) {
        let choices = option.get_possible_values().iter().map(|it| format!("`{}`", it.get_name())).join(", ");
        let default = option.get_default_values().iter().map(|it| it.display()).join(",");
        said.extend((!choices.is_empty()).then(|| format!("[one of: {choices}]")));
        said.extend(
            (!default.is_empty() && !option.is_hide_default_value_set()).then(|| format!("[default: {default}]")),
        );
    }
    said.join(" ")
}

fn paragraphs(help: Option<&StyledStr>) -> Vec<String> {
    help.map(ToString::to_string).unwrap_or_default().split("\n\n").map(sentence).collect()
}

fn rows(command: &Command) -> impl Iterator<Item = Row> {
    let is_shown = |option: &&Arg| !option.is_hide_set() && !["help", "version"].contains(&option.get_id().as_str());
    command.get_arguments().filter(is_shown).map(|option| {
        let variable = option.get_env().map(|name| format!(" [variable: `{}`]", name.display())).unwrap_or_default();
        [format!("`{option}`"), meaning(option) + &variable]
    })
}

/// A command, and then those within it.
fn with_subcommands(command: &Command) -> Vec<&Command> {
    let within = command.get_subcommands().filter(|it| !it.is_hide_set()).flat_map(with_subcommands);
    std::iter::once(command).chain(within).collect()
}

fn describe(command: &Command, shared: &BTreeMap<String, String>) -> Vec<String> {
    let mut blocks = vec![format!("### {}", command.get_bin_name().unwrap())];
    blocks.extend(paragraphs(command.get_long_about().or(command.get_about())));
    if !command.has_subcommands() {
        let is_shared = |[option, meaning]: &Row| shared.get(option) == Some(meaning);
        let (common, own): (Vec<_>, Vec<_>) = rows(command).partition(is_shared);
        let common = common.iter().map(|[option, _]| option.trim_matches('`').split([' ', '[']).next().unwrap());
        blocks.push(format!("    {}", command.clone().render_usage().to_string().trim_start_matches("Usage: ")));
        blocks.push(table(["Option", "Meaning"], own));
        blocks.push(format!("[Shared options](#shared-options): `{}`.", common.format("`, `")));
    }
    blocks
}

#[test]
fn the_page_of_commands_is_current() {
    let mut root = command_line().disable_help_subcommand(true);
    root.build();
    let options = with_subcommands(&root).into_iter().flat_map(rows).filter(|[option, _]| option.starts_with("`--"));
    // Where a name has several meanings, the commonest comes last and stays.
    let counted = options.counts().into_iter().map(|(row, count)| (count, row)).sorted();
    let shared = BTreeMap::from_iter(counted.filter(|(count, _)| *count >= SHARED_BY).map(|(_, row)| row.into()));

    let groups = sorted(&root, HEADINGS);
    let link = |command: &&Command| format!("[`{0}`](#tidewater-{0})", command.get_name());
    let contents = groups.iter().map(|(heading, commands)| [heading.to_string(), commands.iter().map(link).join(", ")]);
    let mut blocks = vec![INTRODUCTION.into(), table(["For", "Commands"], contents)];
    for (heading, commands) in groups {
        blocks.push(format!("## {heading}"));
        blocks.extend(commands.into_iter().flat_map(with_subcommands).flat_map(|it| describe(it, &shared)));
    }
    blocks.extend(["## Shared options".into(), table(["Option", "Meaning"], shared.into_iter().map(Row::from))]);
    assert_current("commands.md", &blocks);
}

#[test]
fn the_help_begins_with_a_dozen_commands_and_has_each_of_the_rest_under_a_heading() {
    let help = std::process::Command::new(crate::BINARY).arg("--help").output().unwrap().stdout;
    let help = String::from_utf8(help).unwrap();
    let names_in = |block: &str| block.lines().skip(1).filter_map(|line| line.split_whitespace().next()).join(" ");
    for (block, (heading, names)) in help.split("\n\n").skip(2).zip(HEADINGS) {
        assert!(block.starts_with(heading), "{help}");
        assert_eq!(names_in(block), *names, "each command needs a place in `HEADINGS`");
    }
    assert!(help.split("\n\n").count() > HEADINGS.len() + 2 && HEADINGS[0].1.split(' ').count() == 12, "{help}");
}
