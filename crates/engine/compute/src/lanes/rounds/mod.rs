//! The rounds of the programs.
