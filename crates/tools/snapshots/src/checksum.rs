//! `tidewater checksum`: checks every file in a place, and gives a checksum to those of earlier releases.

use anyhow::{Result, ensure};
use indicatif::HumanCount;
use tidewater_past::SavedFile;
use tidewater_past::case::{self, CaseId};
use tidewater_past::snapshot::{self, Moment};
use tidewater_settings::Written;
use tidewater_storage::StoreSpec;

use super::Place;

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// Where the snapshots and cases are: a folder, or s3://BUCKET/PREFIX
    #[arg(long = "in", value_name = "PLACE")]
    place: Written<StoreSpec>,
}

pub async fn run(Arguments { place }: Arguments) -> Result<()> {
    let place = Place::open(place)?;
    let mut keys = Vec::from_iter(Moment::among(&place.list(snapshot::FOLDER).await?).map(Moment::key));
    keys.extend(CaseId::among(&place.list(case::FOLDER).await?).iter().map(CaseId::key));
    let (mut sound, mut added, mut unreadable) = (0, 0, Vec::new());
    for key in keys {
        let rewritten = |file: SavedFile| (!file.has_checksum()).then(|| file.with_checksum()).transpose();
        match place.read(&key, rewritten).await {
            Ok(None) => sound += 1,
            Ok(Some(file)) => {
                place.put(&key, file).await?;
                added += 1;
            }
            Err(error) => unreadable.push(format!("{error:#}")),
        }
    }
    let [sound, added, failed] = [sound, added, unreadable.len() as u64].map(HumanCount);
    println!("Files that match their checksums: {sound}. Given one now: {added}. Unreadable: {failed}.");
    ensure!(unreadable.is_empty(), "{}", unreadable.join("\n"));
    Ok(())
}
