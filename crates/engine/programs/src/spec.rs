//! How the settings name a program, and how a program reads its parameters.

use std::any::type_name;
use std::convert::Infallible;
use std::fmt::{self, Display};
use std::hash::{Hash, Hasher};
use std::ops::RangeInclusive;
use std::str::FromStr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewater_model::hash::Digest;
use tidewater_model::{Time, clock_lead_max};

/// The parameter that a value without a name is given to, as in `cdlp:3`.
const UNNAMED: &str = "rounds";
/// A model travels in the control log, once for each replica, and those records are bounded.
const MODEL_PACKED_BYTES_MAX: usize = 128 << 10;

/// A program with its parameters, written `name:key=value:key=value`. Two that are equal give the same results.
///
/// ```
/// use tidewater_programs::ProgramSpec;
///
/// assert_eq!(ProgramSpec::from("bfs:source=7").name, "bfs");
/// assert_eq!(ProgramSpec::from("cdlp:3").to_string(), "cdlp:rounds=3");
/// ```
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ProgramSpec {
    /// What readers call the program.
    pub name: String,
    /// Each parameter's name and value.
    pub parameters: Vec<(String, String)>,
    /// The model, for a program that takes one.
    pub model: Option<ModelFile>,
    /// Set by a cluster that has switched the program off. It keeps its place in the list, and has no results.
    pub is_off: bool,
}

impl ProgramSpec {
    /// A program with a parameter of this name needs stream time to be at most so many seconds ahead of the present.
    /// Its cluster refuses later inserts.
    pub const CLOCK_LEAD: &str = "clock_lead";

    /// How far ahead of the present an insert's time may be, in a cluster with this window, whose programs have these
    /// parameters.
    pub fn clock_lead_max<'a>(parameters: impl Iterator<Item = (&'a String, &'a String)>, window: Time) -> Time {
        let asked =
            parameters.filter(|(name, _)| *name == Self::CLOCK_LEAD).filter_map(|(_, value)| value.parse().ok());
        asked.fold(clock_lead_max(window), Time::min)
    }

    /// Whether the two are one program with the same parameters and model, be either on or off.
    pub fn is_same_but_for_switch(&self, other: &Self) -> bool {
        (&self.name, &self.parameters, &self.model) == (&other.name, &other.parameters, &other.model)
    }
}

impl From<&str> for ProgramSpec {
    fn from(text: &str) -> Self {
        let mut parts = text.split(':');
        let name = parts.next().unwrap_or_default().into();
        let parameters = parts.map(|part| part.split_once('=').unwrap_or((UNNAMED, part)));
        let parameters = parameters.map(|(key, value)| (key.into(), value.into())).collect();
        Self { name, parameters, model: None, is_off: false }
    }
}

impl FromStr for ProgramSpec {
    type Err = Infallible;

    fn from_str(text: &str) -> Result<Self, Infallible> {
        Ok(text.into())
    }
}

/// The model and the switch are left out.
impl Display for ProgramSpec {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.name)?;
        self.parameters.iter().try_for_each(|(key, value)| write!(formatter, ":{key}={value}"))
    }
}

/// The text of a model, compressed, and known by its digest.
#[derive(Clone, Serialize, Deserialize)]
pub struct ModelFile {
    digest: Digest,
    packed: Arc<[u8]>,
}

impl ModelFile {
    /// Packs a model's text.
    pub fn new(text: &str) -> Self {
        let packed = zstd::encode_all(text.as_bytes(), 0).expect("compressing in memory cannot fail");
        Self { digest: Digest::of(text.as_bytes()), packed: packed.into() }
    }

    /// The SHA-256 of the text.
    pub fn digest(&self) -> Digest {
        self.digest
    }

    /// What it takes in a control record.
    pub fn packed_bytes(&self) -> usize {
        self.packed.len()
    }

    /// The text.
    pub fn text(&self) -> Result<String, ParameterError> {
        let bytes = zstd::decode_all(&*self.packed).ok().filter(|bytes| Digest::of(bytes) == self.digest);
        bytes.and_then(|bytes| String::from_utf8(bytes).ok()).ok_or(ParameterError::Model("it is damaged".into()))
    }
}

/// Another release may compress the same text to other bytes, so only the digests are compared.
impl PartialEq for ModelFile {
    fn eq(&self, other: &Self) -> bool {
        self.digest == other.digest
    }
}

impl Eq for ModelFile {}

impl Hash for ModelFile {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.digest.hash(state);
    }
}

impl fmt::Debug for ModelFile {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "model {}", self.digest)
    }
}

/// Why a program cannot be made with these parameters.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum ParameterError {
    #[error("it needs the parameter `{0}`")]
    Missing(&'static str),
    #[error("`{name}` cannot be \"{value}\": {reason}")]
    Invalid { name: &'static str, value: String, reason: String },
    #[error("`{0}` is given twice")]
    Repeated(&'static str),
    #[error("it has no parameter `{name}`; it takes {known}")]
    Unknown { name: String, known: String },
    #[error("it takes no model")]
    NeedlessModel,
    #[error("its model cannot be used: {0}")]
    Model(String),
}

/// What a program is made from. It notes what the program asks for, so that anything else can be refused with the
/// choices, and so that the defaults can be written down: a later release may have others.
///
/// ```
/// use tidewater_programs::{Parameters, ProgramSpec};
///
/// let read = |text: &str| {
///     let mut parameters = Parameters::new(ProgramSpec::from(text));
///     let _: (u64, u8) = (parameters.required("source")?, parameters.or("hops", 3)?);
///     parameters.finish()
/// };
/// assert_eq!(read("near:source=7")?.to_string(), "near:source=7:hops=3");
/// assert_eq!(read("near").unwrap_err().to_string(), "it needs the parameter `source`");
/// assert!(read("near:source=07400123456").unwrap_err().to_string().contains("country's code"));
/// let refusal = read("near:source=7:hop=2").unwrap_err();
/// assert_eq!(refusal.to_string(), "it has no parameter `hop`; it takes source, hops");
/// # Ok::<(), tidewater_programs::ParameterError>(())
/// ```
#[derive(Debug)]
pub struct Parameters {
    unread: ProgramSpec,
    read: ProgramSpec,
}

impl Parameters {
    /// Those that `spec` gives.
    pub fn new(spec: ProgramSpec) -> Self {
        Self { read: ProgramSpec { parameters: Vec::new(), model: None, ..spec.clone() }, unread: spec }
    }

    /// A parameter that must be given.
    pub fn required<T: FromStr<Err: Display> + Display>(&mut self, name: &'static str) -> Result<T, ParameterError> {
        self.take(name, None, parse)
    }

    /// A parameter that has a default.
    pub fn or<T: FromStr<Err: Display> + Display>(
        &mut self,
        name: &'static str,
        default: T,
    ) -> Result<T, ParameterError> {
        self.take(name, Some(default), parse)
    }

    /// One that must lie in a range. Without a default it must be given.
    pub fn within<T: FromStr<Err: Display> + Display + PartialOrd>(
        &mut self,
        name: &'static str,
        range: RangeInclusive<T>,
        default: Option<T>,
    ) -> Result<T, ParameterError> {
        let read = |text: &str| text.parse().ok().filter(|value| range.contains(value));
        let choices = || format!("it is from {} to {}", range.start(), range.end());
        self.take(name, default, |text| read(text).ok_or_else(choices))
    }

    /// One that is one of some words. The first is its default.
    pub fn one_of(&mut self, name: &'static str, words: &[&'static str]) -> Result<&'static str, ParameterError> {
        let read = |text: &str| words.iter().copied().find(|&word| word == text);
        let choices = || format!("it is one of {}", words.join(", "));
        self.take(name, words.first().copied(), |text| read(text).ok_or_else(choices))
    }

    /// The model that was given, or else the built-in one.
    pub fn model_or<M: FromStr<Err: Display> + Display>(
        &mut self,
        built_in: impl FnOnce() -> M,
    ) -> Result<M, ParameterError> {
        let model = match self.unread.model.take() {
            Some(file) => file.text()?.parse().map_err(|error: M::Err| ParameterError::Model(error.to_string()))?,
            None => built_in(),
        };
        let file = ModelFile::new(&model.to_string());
        if file.packed.len() > MODEL_PACKED_BYTES_MAX {
            return Err(ParameterError::Model(format!("compressed, it is over {MODEL_PACKED_BYTES_MAX} bytes")));
        }
        self.read.model = Some(file);
        Ok(model)
    }

    /// Refuses whatever was given and not asked for. Returns all that was asked for, with the values that it got.
    pub fn finish(self) -> Result<ProgramSpec, ParameterError> {
        if let Some((name, _)) = self.unread.parameters.into_iter().next() {
            let known = Vec::from_iter(self.read.parameters.iter().map(|(key, _)| key.as_str()));
            let known = if known.is_empty() { "none".into() } else { known.join(", ") };
            return Err(ParameterError::Unknown { name, known });
        }
        if self.unread.model.is_some() { Err(ParameterError::NeedlessModel) } else { Ok(self.read) }
    }

    fn take<T: Display>(
        &mut self,
        name: &'static str,
        default: Option<T>,
        read: impl Fn(&str) -> Result<T, String>,
    ) -> Result<T, ParameterError> {
        let given = Vec::from_iter(self.unread.parameters.extract_if(.., |(key, _)| key == name));
        let value = match given.as_slice() {
            [] => default.ok_or(ParameterError::Missing(name))?,
            [(_, text)] => {
                read(text).map_err(|reason| ParameterError::Invalid { name, value: text.clone(), reason })?
            }
            _ => return Err(ParameterError::Repeated(name)),
        };
        self.read.parameters.push((name.into(), value.to_string()));
        Ok(value)
    }
}

/// The standard library says what is wrong with a number, but not what would be right.
fn parse<T: FromStr<Err: Display>>(text: &str) -> Result<T, String> {
    // A national phone number would be read as an id that nobody has.
    if type_name::<T>() == "u64" && text.len() > 1 && text.starts_with('0') {
        return Err("a number does not begin with 0; write a phone number with its country's code".into());
    }
    text.parse().map_err(|error: T::Err| {
        let greatest = match type_name::<T>() {
            "u8" => u8::MAX.into(),
            "u16" => u16::MAX.into(),
            "u32" => u32::MAX.into(),
            "u64" | "usize" => u64::MAX,
            _ => return error.to_string(),
        };
        format!("it is a whole number, at most {greatest}")
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wrong_value_is_refused_with_the_choices() {
        let read = |text: &str| {
            let mut given = Parameters::new(text.into());
            given.within("share", 1..=100_u8, Some(50))?;
            given.one_of("along", &["calls", "ties"])?;
            given.or("hops", 3_u8)?;
            given.finish()
        };
        assert_eq!(read("p:share=007").unwrap().to_string(), "p:share=7:along=calls:hops=3");
        for (text, refusal) in [
            ("p:share=0", "`share` cannot be \"0\": it is from 1 to 100"),
            ("p:share=half", "`share` cannot be \"half\": it is from 1 to 100"),
            ("p:along=edges", "`along` cannot be \"edges\": it is one of calls, ties"),
            ("p:hops=-1", "`hops` cannot be \"-1\": it is a whole number, at most 255"),
            ("p:hops=1:hops=1", "`hops` is given twice"),
            ("p:hop=1", "it has no parameter `hop`; it takes share, along, hops"),
        ] {
            assert_eq!(read(text).unwrap_err().to_string(), refusal);
        }
    }

    fn with_model(text: &str) -> Parameters {
        Parameters::new(ProgramSpec { model: Some(ModelFile::new(text)), ..ProgramSpec::from("learned") })
    }

    #[test]
    fn a_model_is_known_by_what_it_says_and_not_by_how_it_is_written() {
        let resolve = |mut parameters: Parameters| parameters.model_or(|| 7_u8).and_then(|_| parameters.finish());
        let built_in = resolve(Parameters::new("learned".into())).unwrap();
        assert_eq!(resolve(with_model("007")).unwrap(), built_in);
        assert_ne!(resolve(with_model("8")).unwrap(), built_in);
        assert!(matches!(resolve(with_model("seven")), Err(ParameterError::Model(_))));
        assert_eq!(with_model("7").finish(), Err(ParameterError::NeedlessModel));
    }

    #[test]
    fn a_model_too_large_for_the_control_log_is_refused() {
        let noise = (0..40_000).map(|number| format!("{:x}", tidewater_model::hash::mix(number)));
        assert!(matches!(with_model(&String::from_iter(noise)).model_or(String::new), Err(ParameterError::Model(_))));
    }

    #[test]
    fn a_parameter_is_given_once_and_with_a_value_of_its_type() {
        let rounds = |text: &str| Parameters::new(text.into()).or("rounds", 1_u8);
        assert_eq!(rounds("cdlp:3"), Ok(3));
        assert_eq!(rounds("cdlp:3:rounds=4"), Err(ParameterError::Repeated("rounds")));
        assert!(matches!(rounds("cdlp:x"), Err(ParameterError::Invalid { .. })));
    }
}
