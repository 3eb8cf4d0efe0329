//! The words for lost workers. To name only the first would make the loss of a whole cluster look like that of one.

use tidewater_protocol::epoch::Member;

/// What has befallen some workers: as it is said of one, and of several.
pub(crate) type Fate = [&'static str; 2];

pub(crate) const RESTARTED: Fate = ["has restarted", "have restarted"];
pub(crate) const SILENT: Fate = ["is silent", "are silent"];
pub(crate) const SILENT_EARLIER: Fate = ["was silent", "were silent"];
pub(crate) const BACK: Fate = ["is back with its share", "are back with their shares"];

/// Says it of those `members` that it `has_befallen`, if there are any.
pub(crate) fn describe(
    members: &[Member],
    [one, several]: Fate,
    has_befallen: impl Fn(&Member) -> bool,
) -> Option<String> {
    let names = Vec::from_iter(members.iter().filter(|member| has_befallen(member)).map(|member| &member.name));
    Some(match names[..] {
        [] => return None,
        [name] => format!("{name} {one}"),
        _ if names.len() == members.len() => format!("all {} workers {several}", names.len()),
        [first, second] => format!("{first} and {second} {several}"),
        [first, ..] => format!("{first} and {} other workers {several}", names.len() - 1),
    })
}

/// Says who has restarted, and which of the others are silent.
pub(crate) fn describe_absent(
    members: &[Member],
    has_restarted: impl Fn(&Member) -> bool,
    is_silent: impl Fn(&Member) -> bool,
) -> Option<String> {
    let silent = describe(members, SILENT, |member| is_silent(member) && !has_restarted(member));
    [describe(members, RESTARTED, has_restarted), silent]
        .into_iter()
        .flatten()
        .reduce(|one, other| format!("{one}, and {other}"))
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::epoch::Epoch;

    use super::*;

    #[test]
    fn every_lost_worker_is_named_or_counted() {
        let mut members = Epoch::on_machines(["m"; 4]).members;
        members.iter_mut().zip("abcd".chars()).for_each(|(member, name)| member.name = name.into());
        for (restarted, silent, words) in [
            ("", "", None),
            ("b", "b", Some("b has restarted")),
            ("", "bd", Some("b and d are silent")),
            ("a", "bcd", Some("a has restarted, and b and 2 other workers are silent")),
            ("abcd", "", Some("all 4 workers have restarted")),
        ] {
            let said = describe_absent(&members, |it| restarted.contains(&it.name), |it| silent.contains(&it.name));
            assert_eq!(said.as_deref(), words);
        }
    }
}
