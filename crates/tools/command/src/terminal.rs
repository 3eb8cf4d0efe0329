//! What commands print often quotes other users, files and topics, none of which may control the reader's terminal.

#[doc(hidden)]
pub use anstream;
use tidewater_client::disturbs_a_line;

/// The standard macro, except that its text is [`harmless`], and that it does not panic when the reader has gone.
#[macro_export]
macro_rules! println {
    () => { $crate::terminal::anstream::println!() };
    ($($argument:tt)+) => { $crate::terminal::anstream::println!("{}", $crate::terminal::harmless(&std::fmt::format(format_args!($($argument)+)))) };
}

/// Likewise.
#[macro_export]
macro_rules! eprintln {
    () => { $crate::terminal::anstream::eprintln!() };
    ($($argument:tt)+) => { $crate::terminal::anstream::eprintln!("{}", $crate::terminal::harmless(&std::fmt::format(format_args!($($argument)+)))) };
}

/// Spells out every control character but line feeds and tabs, as JSON does, so that JSON keeps its meaning.
pub fn harmless(text: &str) -> String {
    let mut shown = String::with_capacity(text.len());
    for character in text.chars() {
        if disturbs_a_line(character) && !matches!(character, '\n' | '\t') {
            shown += &format!("\\u{:04x}", u32::from(character));
        } else {
            shown.push(character);
        }
    }
    shown
}
