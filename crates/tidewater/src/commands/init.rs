//! `tidewater init`: all that each machine of a new cluster needs, besides the binary and a bucket.

use std::fs;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::num::NonZero;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use tidewater_gateway::{Role, issue_token};
use tidewater_settings::{Name, SEATS_FOR_THREE_COPIES, Settings, Window, Written};
use tidewater_storage::StoreSpec;

use super::certificates;
use tidewater_process::durable;

const SETTINGS_FILE: &str = "tidewater.toml";
const TOKENS_FILE: &str = "tokens";
/// No host has this name, since it has an underscore.
const CLIENTS_FOLDER: &str = "for_clients";
const FIRST_TOKENS: [Role; 4] = [Role::Admin, Role::Writer, Role::Analyst, Role::Monitor];

/// How far above `--port` the others are.
const COORDINATOR_OFFSET: u16 = 2;
const WORKERS_OFFSET: u16 = 10;
const METRICS_OFFSET: u16 = 100;

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The machines, by the names or addresses at which they reach each other. Each runs workers and a gateway, and
    /// the first five also a coordinator, with a copy of the log
    #[arg(long, required = true, value_name = "HOST,...", value_delimiter = ',', value_parser = host)]
    hosts: Vec<String>,
    /// Where checkpoints are kept: s3://BUCKET/PREFIX or a folder that all machines share
    #[arg(long, value_name = "URL")]
    store: Written<StoreSpec>,
    /// The zone of each host, in the same order, as in a,a,b,b,c
    #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
    zones: Vec<Written<Name>>,
    /// The cluster's name
    #[arg(long, default_value = "tidewater")]
    name: Written<Name>,
    /// Forget calls older than this, as in 7d. It is fixed for the life of a cluster
    #[arg(long, value_name = "DURATION")]
    window: Option<Written<Window>>,
    /// How many workers each machine runs. They share its cores
    #[arg(long, value_name = "N", default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..=90))]
    workers_per_host: u16,
    /// Further names by which clients know the gateways, such as a load balancer's
    #[arg(long, value_name = "HOST,...", value_delimiter = ',', value_parser = host)]
    gateway_names: Vec<String>,
    /// The gateways' port. Other nodes and their metrics take some of the next 200
    #[arg(long, default_value_t = 7400, value_parser = clap::value_parser!(u16).range(1..=65_335))]
    port: u16,
    /// Allow fewer than five machines, which acknowledge a write with fewer than three copies
    #[arg(long)]
    fewer_copies: bool,
    /// Where each machine will have its folder from --out
    #[arg(long, value_name = "DIR", default_value = "/etc/tidewater")]
    settings_dir: PathBuf,
    /// Where each machine will keep its data
    #[arg(long, value_name = "DIR", default_value = "/var/lib/tidewater")]
    data_dir: PathBuf,
    /// How long the certificates are valid
    #[arg(long, default_value_t = 730, value_parser = clap::value_parser!(u64).range(1..=36_500))]
    days: u64,
    /// The new folder to write them all to
    #[arg(long, value_name = "DIR", default_value = "tidewater-cluster")]
    out: PathBuf,
}

pub fn run(arguments: Arguments) -> Result<()> {
    arguments.check()?;
    let Arguments { hosts, out, .. } = &arguments;
    ensure!(
        fs::symlink_metadata(out).is_err(),
        "{} exists already, and may have a cluster's keys; choose another --out",
        out.display()
    );
    let parent = std::path::absolute(out)?.parent().context("give --out a name")?.to_owned();
    let cannot = || format!("cannot create {}", out.display());
    fs::create_dir_all(&parent).with_context(cannot)?;
    // So that a failure leaves no half of a cluster behind.
    let draft = tempfile::tempdir_in(parent).with_context(cannot)?;
    arguments.write_all(draft.path())?;
    fs::rename(draft.path(), out).with_context(cannot)?;

    let (settings, clients) = (arguments.settings_dir.join(SETTINGS_FILE), out.join(CLIENTS_FOLDER));
    let (settings, clients) = (settings.display(), clients.display());
    println!("Copy each machine's folder in {} to its {}.", out.display(), arguments.settings_dir.display());
    println!("Then start these, in any order, with the store's AWS_ variables, under something that restarts them:\n");
    println!("    tidewater coordinator --config {settings}    # on {}", hosts[..arguments.seats()].join(", "));
    println!("    tidewater worker --config {settings}         # on every machine");
    println!("    tidewater gateway --config {settings}        # on every machine\n");
    println!("The first tokens are in {clients}, and nowhere else. To use the cluster:\n");
    let urls = hosts.iter().map(|host| format!("https://{}", endpoint(host, arguments.port))).join(",");
    println!("    export TIDEWATER_URL={urls}");
    println!("    export TIDEWATER_CA={clients}/authority.pem TIDEWATER_TOKEN=$(cat {clients}/admin.token)");
    println!("    tidewater status");
    Ok(())
}

impl Arguments {
    /// How many of the first hosts have a coordinator.
    fn seats(&self) -> usize {
        let count = self.hosts.len().min(SEATS_FOR_THREE_COPIES);
        count - (count + 1) % 2
    }

    fn check(&self) -> Result<()> {
        let Self { hosts, zones, .. } = self;
        let (seats, copies) = (self.seats(), self.seats() / 2 + 1);
        ensure!(hosts.iter().all_unique(), "--hosts names {} twice", hosts.iter().duplicates().join(" and "));
        ensure!(
            seats == SEATS_FOR_THREE_COPIES || self.fewer_copies,
            "with {} of --hosts, a write would be acknowledged once it is on {copies} of their disks. Give five, which \
             keep three copies, or --fewer-copies",
            hosts.len()
        );
        ensure!(zones.is_empty() || zones.len() == hosts.len(), "give one of --zones for each of --hosts");
        let seats_by_zone = zones.iter().take(seats).counts_by(ToString::to_string);
        if let Some((zone, count)) = seats_by_zone.iter().find(|&(_, &count)| count >= copies && count < seats) {
            eprintln!(
                "warning: {count} of the {seats} coordinators are in {zone}, so its loss would stop writes, and could lose \
                 some. Put the first five hosts in three zones, as in a,a,b,b,c"
            );
        }
        let is_relative = matches!(&*self.store, StoreSpec::Folder(folder) if folder.is_relative());
        ensure!(!is_relative, "give --store as s3://BUCKET/PREFIX, or as the whole path of a folder that all share");
        Ok(())
    }

    fn write_all(&self, out: &Path) -> Result<()> {
        let certificates = certificates::issue([&self.hosts[..], &self.gateway_names].concat(), self.days)?;
        let (clients, tokens) = (out.join(CLIENTS_FOLDER), out.join(TOKENS_FILE));
        fs::create_dir(&clients)?;
        let (name, authority) = &certificates[0];
        durable::write(&clients.join(name), authority)?;
        for role in FIRST_TOKENS {
            let token = issue_token(&tokens, &format!("first {role}"), role)?;
            durable::write(&clients.join(format!("{role}.token")), token + "\n")?;
        }
        for (number, host) in self.hosts.iter().enumerate() {
            let folder = out.join(host);
            fs::create_dir(&folder)?;
            certificates.iter().try_for_each(|(name, content)| durable::write(&folder.join(name), content))?;
            durable::write(&folder.join(TOKENS_FILE), fs::read(&tokens)?)?;
            let heading = format!("# For {host}. `tidewater ROLE --help` explains each key.");
            let settings = toml::to_string(&self.settings_of(number)?)?;
            durable::write(&folder.join(SETTINGS_FILE), format!("{heading}\n\n{settings}"))?;
        }
        Ok(fs::remove_file(tokens)?)
    }

    fn settings_of(&self, number: usize) -> Result<Settings> {
        let (host, mut settings) = (&self.hosts[number], Settings::default());
        let listen = |offset| Some(SocketAddr::new(interface_for(host), self.port + offset));
        let (file, data) = (|name| Some(self.settings_dir.join(name)), |name| Some(self.data_dir.join(name)));
        let Settings { cluster, engine, security, worker, coordinator, gateway } = &mut settings;

        let seats =
            self.hosts[..self.seats()].iter().map(|it| Written::of(endpoint(it, self.port + COORDINATOR_OFFSET)));
        (cluster.name, cluster.coordinators) = (Some(self.name.clone()), Some(seats.try_collect()?));
        cluster.store = Some(self.store.clone());
        cluster.fewer_copies = (self.seats() < SEATS_FOR_THREE_COPIES).then_some(true);
        (cluster.zone, engine.window) = (self.zones.get(number).cloned(), self.window.clone());
        security.authority = file("authority.pem");
        (security.node_certificate, security.node_key) = (file("node.pem"), file("node.key"));

        (worker.listen, worker.metrics) = (listen(WORKERS_OFFSET), listen(WORKERS_OFFSET + METRICS_OFFSET));
        (worker.advertise, worker.machine) = (Some(host.clone()), Some(host.clone()));
        (worker.dir, worker.processes) = (data("worker"), NonZero::new(self.workers_per_host));
        if number < self.seats() {
            coordinator.listen = listen(COORDINATOR_OFFSET);
            coordinator.metrics = listen(COORDINATOR_OFFSET + METRICS_OFFSET);
            (coordinator.advertise, coordinator.machine) = (Some(host.clone()), Some(host.clone()));
            coordinator.dir = data("coordinator");
            coordinator.workers = NonZero::new(self.hosts.len() * usize::from(self.workers_per_host));
        }
        (gateway.listen, gateway.audit, gateway.tokens) = (listen(0), data("audit.log"), file(TOKENS_FILE));
        (gateway.certificate, gateway.key) = (file("gateway.pem"), file("gateway.key"));
        Ok(settings)
    }
}

/// A host's name is also that of its folder, so nothing else may pass.
fn host(text: &str) -> Result<String, String> {
    let is_label = |label: &str| !label.is_empty() && label.bytes().all(|it| it.is_ascii_alphanumeric() || it == b'-');
    match text.parse::<IpAddr>() {
        Ok(ip) if !ip.is_unspecified() => Ok(ip.to_string()),
        Err(_) if text.split('.').all(is_label) => Ok(text.to_ascii_lowercase()),
        _ => Err(format!("{text:?} is not a machine's name or address; give it without a port")),
    }
}

fn endpoint(host: &str, port: u16) -> String {
    host.parse().map_or_else(|_| format!("{host}:{port}"), |ip| SocketAddr::new(ip, port).to_string())
}

/// A machine may be reached at an address that it does not have itself, so it listens on all that it has.
fn interface_for(host: &str) -> IpAddr {
    match host.parse::<IpAddr>() {
        Ok(ip) if ip.is_loopback() => ip,
        Ok(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
        _ if host == "localhost" => Ipv4Addr::LOCALHOST.into(),
        _ => Ipv4Addr::UNSPECIFIED.into(),
    }
}
