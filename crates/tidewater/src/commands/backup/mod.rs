//! `tidewater backup`: a checkpoint, the log since, and the settings, copied through a gateway while the cluster runs.

pub mod archive;
pub mod hold;
pub mod origin;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::TryStreamExt;
use tidewater_cluster::log::Segment;
use tidewater_model::hash::Digest;
use tidewater_model::{Omission, Position, Record};
use tidewater_protocol::control::Held;
use tidewater_storage::StoreSpec;

use self::archive::{
    Archive, MODEL, Manifest, SETTINGS, Saved, TIME, checkpoint_name, chunk_name, index_name, segment_name,
};
use self::hold::{Unusable, download, holding};
use self::origin::{Exported, Origin};
use crate::connection::Connection;
use crate::settings::{self, Written};

const PATIENCE: Duration = Duration::from_secs(60);
const SEGMENT_BYTES: usize = 8 << 20;
/// A restore puts the list of omissions into one control record. Any further ones still show in the log itself.
const OMISSIONS_LISTED_MAX: usize = 1000;

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// A folder, or s3://BUCKET/PREFIX. It will hold every call, so guard it well
    #[arg(long, value_name = "BACKUP")]
    out: Written<StoreSpec>,
    /// Replace an older backup of this cluster, or the one that it was restored from. That stays whole until the new one is
    #[arg(long)]
    overwrite: bool,
    /// Wait for the log to reach this position
    #[arg(long, default_value_t = 0, value_name = "POSITION")]
    min_cutoff: Position,
    /// Stop at this position, for a log that cannot be read beyond it
    #[arg(long, value_name = "POSITION", conflicts_with = "min_cutoff")]
    up_to: Option<Position>,
    /// Leave out damaged records and lost imports, though they may hold acknowledged updates
    #[arg(long)]
    accept_loss: bool,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let Arguments { out, overwrite, min_cutoff, up_to, accept_loss, connection } = arguments;
    let client = connection.client()?;
    let archive = Archive::create(out.clone())?;
    let replaced = archive.stored_manifest().await?;
    ensure!(
        replaced.is_none() || overwrite,
        "there is a backup in {out} already; choose another --out, or --overwrite"
    );

    let copying = async |held: Held| {
        let cutoff = up_to.unwrap_or(held.log_end.max(min_cutoff));
        write(&client.with_patience(PATIENCE), &archive, replaced, held, cutoff, accept_loss).await
    };
    let manifest = holding(&client, Some(|manifest: &Manifest| manifest.cutoff), copying).await?;
    let (Manifest { cluster, cutoff, .. }, saved) = (&manifest, manifest.saved_cutoff());
    let records = cutoff - saved;
    println!(
        "Backed up cluster {cluster} to position {cutoff} in {out}: the graph at {saved}, and {records} records since."
    );
    Ok(())
}

/// Writes a backup up to `cutoff`, reads it back, and puts it in place of the one that `replaced` describes.
pub async fn write(
    origin: &impl Origin,
    archive: &Archive,
    replaced: Option<Bytes>,
    held: Held,
    cutoff: Position,
    accepts_loss: bool,
) -> Result<Manifest> {
    replaced.iter().try_for_each(|stored| archive.ensure_superseded(stored, &held, cutoff))?;
    let run = format!("backup-{:016x}", getrandom::u64()?);
    let writing = async {
        let draft = Draft { origin, archive, run: &run, objects: RefCell::default() };
        let manifest = draft.write(held, cutoff, accepts_loss).await?;
        archive.check(&manifest).await.context("what was written does not read back")?;
        archive.commit(&manifest, replaced).await.map(|()| manifest)
    };
    let outcome = writing.await;
    if outcome.is_err() {
        archive.discard(&run).await;
    }
    outcome
}

/// A backup that has no manifest yet.
struct Draft<'a, O> {
    origin: &'a O,
    archive: &'a Archive,
    run: &'a str,
    objects: RefCell<BTreeMap<String, Digest>>,
}

impl<O: Origin> Draft<'_, O> {
    async fn write(self, held: Held, cutoff: Position, accepts_loss: bool) -> Result<Manifest> {
        let saved = self.copy_checkpoint(&held, cutoff).await?;
        let Held { cluster, settings, superstep, mut skipped, switched_off, time_note, .. } = held;
        skipped.retain(|position, _| *position <= cutoff);
        let after = saved.as_ref().map_or(0, |saved| saved.cutoff);
        self.copy_log(after, cutoff, accepts_loss, &mut skipped).await?;
        self.origin.copy_indexes(async |name, object| self.put(&index_name(name), object).await).await?;

        let mut file = settings::Engine::of(&settings)?.to_file()?;
        file.extend(self.origin.region().await?.map(|region| format!("\n[gateway]\nregion = {region:?}\n")));
        self.put(SETTINGS, file.into()).await?;
        if let Some(model) = settings.programs.iter().find_map(|program| program.model.as_ref()) {
            self.put(MODEL, model.text()?.into()).await?;
        }
        if let Some(note) = time_note {
            self.put(TIME, note.encode()).await?;
        }
        let (run, objects) = (self.run.into(), self.objects.into_inner());
        let switched_off = switched_off.into_iter().map(Into::into).collect();
        Ok(Manifest { cluster, window: settings.window, superstep, cutoff, saved, skipped, switched_off, run, objects })
    }

    /// The newest one that is whole. With none, the log must stand in from its beginning.
    async fn copy_checkpoint(&self, held: &Held, cutoff: Position) -> Result<Option<Saved>> {
        for checkpoint in held.checkpoints.iter().filter(|checkpoint| checkpoint.cutoff <= cutoff) {
            let keep = async |name: &str, object| self.put(&checkpoint_name(name), object).await;
            match download(self.origin, checkpoint, keep).await {
                Ok(()) => return Ok(Some(Saved::of(checkpoint))),
                Err(error) if error.is::<Unusable>() => eprintln!("Going back to an older checkpoint: {error}"),
                Err(error) => return Err(error),
            }
            self.archive.discard(self.run).await;
            self.objects.borrow_mut().clear();
        }
        Ok(None)
    }

    async fn copy_log(
        &self,
        after: Position,
        cutoff: Position,
        accepts_loss: bool,
        skipped: &mut BTreeMap<Position, Omission>,
    ) -> Result<()> {
        let mut log = self.origin.log_after(after, cutoff).await?;
        let mut segment = Segment { first: after + 1, records: Vec::new() };
        let mut segment_bytes = 0;
        for position in after + 1..=cutoff {
            let exported = log.try_next().await?.with_context(|| format!("the log ends before position {position}"))?;
            let Exported { record: mut bytes, object } = exported;
            match (Record::decode(&bytes)?, object) {
                (Record::Omitted(omission), _) => {
                    let Omission { reason, may_lose_updates, is_accepted } = &omission;
                    ensure!(
                        *is_accepted || !may_lose_updates || accepts_loss,
                        "position {position} cannot be read: {reason}. With --accept-loss, all the rest is backed up"
                    );
                    println!("Position {position} is left out: {reason}.");
                    let omission = Omission { is_accepted: true, ..omission };
                    bytes = Record::Omitted(omission.clone()).encode();
                    if skipped.len() < OMISSIONS_LISTED_MAX {
                        skipped.insert(position, omission);
                    }
                }
                (Record::Bulk(chunk), Some(object)) => self.put(&chunk_name(&chunk), object).await?,
                _ => {}
            }
            segment_bytes += bytes.len();
            // A copy, since a slice would keep alive the whole buffer that it came in, with any chunk.
            segment.records.push(Bytes::copy_from_slice(&bytes));
            if segment_bytes >= SEGMENT_BYTES || position == cutoff {
                self.put(&segment_name(segment.first), segment.encode()).await?;
                segment = Segment { first: position + 1, records: Vec::new() };
                segment_bytes = 0;
            }
        }
        Ok(())
    }

    async fn put(&self, name: &str, object: Bytes) -> Result<()> {
        self.objects.borrow_mut().insert(name.into(), Digest::of(&object));
        self.archive.put(self.run, name, object).await
    }
}
