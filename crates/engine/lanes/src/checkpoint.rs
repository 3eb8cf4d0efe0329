//! A store as a checkpoint has it. The bytes are those of [`tidewater_graph::base`], whatever the number of lanes.

mod encoder;
mod loader;
#[cfg(test)]
mod tests;

pub use self::encoder::BaseEncoder;
pub use self::loader::Loading;
