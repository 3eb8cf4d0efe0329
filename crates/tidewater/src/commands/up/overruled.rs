//! Options that would be passed over, since a promotion has replaced what they name.
//!
//! A service restarts `up` with an unchanged command line, which must not undo a promotion. An operator who goes back
//! types that very line, and must not be left to believe that it has worked.

use anyhow::{Result, bail};
use itertools::Itertools;
use tidewater_cluster::control::Control;
use tidewater_compute::Catalog;
use tidewater_programs::ProgramSpec;
use tidewater_protocol::control::Configuration;
use tidewater_settings::Settings;

/// Refuses programs or a model that were given, and that the cluster would not serve.
pub fn ensure_none(settings: &Settings, catalog: &Catalog, control: &Control) -> Result<()> {
    let (engine, resolved) = (&settings.engine, settings.engine_with_ids()?.resolve(catalog)?);
    let (given, programs_as_written) = (resolved.programs.clone(), engine.programs_as_written(&resolved.programs));
    let start = Configuration { settings: resolved, replicas: 1, programs_as_written };
    let served = control.read(|state| state.programs_after(&start));

    let names = |programs: &[ProgramSpec]| programs.iter().join(",");
    let is_served = |spec: &ProgramSpec| served.iter().any(|it| it.model == spec.model);
    let (option, instead) = if engine.model.is_some() && !given.iter().filter(|it| it.model.is_some()).all(is_served) {
        ("--model", "another model".into())
    } else if engine.programs.is_some() && names(&given) != names(&served) {
        ("--programs", names(&served))
    } else {
        return Ok(());
    };
    bail!(
        "since it was started with this {option}, the cluster has been changed to serve {instead}. To keep that, leave \
         {option} out. To go back, start it once without {option}, and then with it"
    )
}
