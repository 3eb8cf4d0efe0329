//! What the routes that read have in common: floors, pins, numbers, and the forms in which results are shown.

pub mod comparison;
pub mod download;
pub mod floors;
pub mod numbers;
pub mod past;
pub mod pins;
pub mod rings;
pub mod screening;
pub mod table;
pub mod verdict;
pub mod view;
pub mod watch;
