//! `steward pass`: reporters' passes, which have an allowance, and the stewards' own, which have none.

use std::{
    collections::BTreeMap,
    fmt, fs,
    io::{self, Write},
    path::{Path, PathBuf},
    str::FromStr,
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytesize::ByteSize;
use clap::{Args, Subcommand};
use shelf_format::pass::{Pass, PassKey};
use shelf_net::{
    identity::ServerId,
    roster::{Fact, Grant, PASSES_MAX, PassState},
    token::TOKEN_BYTES,
};
use shelf_runtime::{disk, files};
use shelf_server::steward::{ListGrants, Order, SetGrants, StopPass, StopState, grant_of_bytes};

use super::{orders::show_votes, remote::Remote};

const ID_HINT: &str = "a pass's id is what `steward pass issue` printed: a word that starts with \
    reporter1, or 64 hexadecimal digits for a pass that has no limit. Copy it again";

const STOPPED_HERE: &str = ":stopped-here";

/// What a steward can do with passes.
#[derive(Subcommand)]
pub enum PassCommand {
    /// Make a reporter's pass, accept it here, and print its id for the other stewards
    Issue(Issue),
    /// Accept passes that another steward issued, with the allowance that their ids state
    Accept {
        /// As `issue` or `list` printed them
        #[arg(required_unless_present = "from")]
        ids: Vec<PassId>,
        /// A file of such ids, one on each line
        #[arg(long, value_name = "FILE")]
        from: Option<PathBuf>,
        /// Also retire every other pass that has no limit
        #[arg(long)]
        replace: bool,
    },
    /// Change one reporter's allowance. A majority of the stewards must do so
    Raise {
        id: PassId,
        /// How much it may publish in each period of 30 days, this one included
        #[arg(long, value_name = "SIZE")]
        allowance: ByteSize,
    },
    /// Stop renewing a reporter's pass, or stop one that has no limit at once. It is for good
    #[command(visible_alias = "stop")]
    Retire { id: PassId },
    /// Print the id and allowance of every reporter's pass that this steward knows
    List,
}

/// The flags of `steward pass issue`.
#[derive(Args)]
pub struct Issue {
    /// Where to write the pass, or with --count a new folder for them. A pass is a secret
    #[arg(long)]
    output: PathBuf,
    /// How much it may publish in each period of 30 days
    #[arg(long, value_name = "SIZE", default_value = "256MiB")]
    allowance: ByteSize,
    /// Make this many, each in a file that is named by its id
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=PASSES_MAX as i64))]
    count: Option<u32>,
    // Off, since such a pass can fill the network. It needs no tokens: turn it on only for
    // seeding. The gain was not measured (journal/rationed-passes.md).
    /// Make a pass with no limit, for seeding. Whoever has it can fill the network
    #[arg(long, conflicts_with_all = ["allowance", "count"])]
    unlimited: bool,
    /// Also retire every other pass that has no limit
    #[arg(long)]
    replace: bool,
}

/// How stewards name a pass to each other. The two kinds look different, so that no slip can
/// accept a reporter's pass with no limit.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum PassId {
    Unlimited(PassKey),
    /// With what it is granted, if the text said so after a colon.
    Reporter(PassKey, Option<Grant>),
    /// A reporter's pass that too few stewards have stopped, with the tokens that it had before.
    StoppedHere(PassKey, Option<u32>),
}

pub fn run(remote: &Remote, command: PassCommand) -> Result<()> {
    match command {
        PassCommand::Issue(args) => issue(remote, &args),
        PassCommand::Accept { .. }
            if remote.directory()?.network().steward(&remote.id()).is_none() =>
        {
            eprintln!(
                "This key is not a steward. Once it is added, it gets every pass from the others."
            );
            Ok(())
        }
        PassCommand::Accept { mut ids, from, replace } => {
            ids.extend(from.as_deref().map(read_ids).transpose()?.unwrap_or_default());
            accept(remote, &ids, replace)
        }
        PassCommand::Raise {
            id: PassId::Reporter(key, _) | PassId::StoppedHere(key, _),
            allowance,
        } => {
            require_known(remote, key)?;
            set_grants(remote, vec![(key, grant_of_bytes(allowance.0)?)])?;
            eprintln!("Changed here. {}", outlook(remote, &[key], "this same command")?);
            Ok(())
        }
        PassCommand::Raise { .. } => bail!("that pass has no limit, and so no allowance to change"),
        PassCommand::Retire { id: PassId::Reporter(key, _) | PassId::StoppedHere(key, _) } => {
            stop(remote, key)
        }
        PassCommand::Retire { id: PassId::Unlimited(key) } => retire(remote, key),
        PassCommand::List => list(remote),
    }
}

/// What is in force, or this steward's own vote where it has one. The notes on such votes go to
/// standard error, so that `accept --from` takes the list.
fn list(remote: &Remote) -> Result<()> {
    let (decided, own) = (grants(remote, false)?, grants(remote, true)?);
    let all = BTreeMap::from_iter(decided.iter().chain(&own));
    print(all.into_iter().map(|(key, grant)| match (grant, decided.get(key)) {
        (Grant::Stopped, Some(Grant::Tokens(tokens))) => PassId::StoppedHere(*key, Some(*tokens)),
        (Grant::Stopped, None) => PassId::StoppedHere(*key, None),
        _ => PassId::Reporter(*key, Some(*grant)),
    }))?;
    for (key, vote) in own {
        let in_force = decided.get(&key).copied();
        if vote != Grant::Stopped && Some(vote) != in_force {
            let now = in_force.map_or("The pass does not work yet".into(), |it| {
                format!("In force is {}", PassId::Reporter(key, Some(it)))
            });
            let vote = PassId::Reporter(key, Some(vote));
            eprintln!("{vote} is only this steward's vote, and waits for a majority. {now}.");
        }
    }
    Ok(())
}

fn grants(remote: &Remote, waiting: bool) -> Result<BTreeMap<PassKey, Grant>> {
    Ok(remote.call(&ListGrants { waiting })??.into_iter().collect())
}

fn issue(remote: &Remote, args: &Issue) -> Result<()> {
    let (output, grant) = (&args.output, grant_of_bytes(args.allowance.0)?);
    ensure!(!output.exists(), "{} exists. Choose another --output", output.display());
    let make = |_| match args.unlimited {
        true => Pass::from_seed(shelf_runtime::random()),
        false => Pass::rationed(shelf_runtime::random()),
    };
    let passes: Vec<_> = (0..args.count.unwrap_or(1)).map(make).collect();
    let id = |pass: &Pass| match pass.is_rationed() {
        true => PassId::Reporter(pass.key(), Some(grant)),
        false => PassId::Unlimited(pass.key()),
    };
    let ids: Vec<_> = passes.iter().map(id).collect();
    let written = match args.count {
        None => write_pass(output, &passes[0]),
        Some(_) => write_folder(output, &passes),
    };
    if let Err(error) = written.and_then(|()| accept(remote, &ids, args.replace)) {
        let _ = fs::remove_file(output).or_else(|_| fs::remove_dir_all(output));
        return Err(error);
    }
    print(ids)
}

/// Saves a pass where only this user can read it.
pub fn write_pass(path: &Path, pass: &Pass) -> Result<()> {
    let mut text = pass.expose_text();
    text.push('\n');
    files::write_secret(path, text.as_bytes())
}

fn write_folder(folder: &Path, passes: &[Pass]) -> Result<()> {
    files::create_private_dir(folder)?;
    let held = disk::FolderLock::try_new(folder)?;
    let held =
        held.with_context(|| format!("another program is writing in {}", folder.display()))?;
    // One flush for them all, where the disk allows it: 40,000, one by one, would take minutes.
    let flushes_disk = held.can_flush_disk();
    for pass in passes {
        let name = format!("{}.pass", pass.key().reporter_id());
        let written = held.create(Path::new(&name)).and_then(|mut file| {
            file.write_all(pass.expose_text().as_bytes())?;
            if !flushes_disk {
                file.sync_all()?;
            }
            disk::close(file)
        });
        written.with_context(|| format!("cannot write {}", folder.join(name).display()))?;
    }
    let flushed = if flushes_disk { held.flush_disk() } else { disk::flush_folder(folder) };
    flushed.with_context(|| format!("cannot write in {}", folder.display()))
}

fn accept(remote: &Remote, ids: &[PassId], replace: bool) -> Result<()> {
    let (mut grants, mut unlimited) = (Vec::new(), Vec::new());
    for id in ids {
        match *id {
            PassId::Unlimited(key) => unlimited.push(key),
            PassId::Reporter(key, Some(grant)) => grants.push((key, grant)),
            // Another steward's stop is not this one's.
            PassId::StoppedHere(key, Some(tokens)) => grants.push((key, Grant::Tokens(tokens))),
            PassId::StoppedHere(_, None) => {
                eprintln!("{id} has no allowance, and was left out. Take it from another's list.");
            }
            PassId::Reporter(..) => {
                bail!("{id} needs its allowance after a colon, as in {id}:256MiB")
            }
        }
    }
    ensure!(!replace || unlimited.len() <= 1, "--replace keeps only one pass that has no limit");
    if !grants.is_empty() {
        let (count, keys) = (grants.len(), Vec::from_iter(grants.iter().map(|it| it.0)));
        let stops = grants.iter().filter(|(_, grant)| *grant == Grant::Stopped).count();
        let stopped = stops + set_grants(remote, grants)?;
        eprintln!(
            "Accepted {} here{}. {}",
            count - stopped,
            if stopped > 0 { format!(", and {stopped} stay stopped") } else { String::new() },
            outlook(remote, &keys, "`steward pass accept` with the same ids")?,
        );
    }
    for &key in &unlimited {
        remote.order(Order::AcceptPass { key, replace })?;
        show_votes(remote, &remote.agenda()?, "Accepted", &Fact::Pass(key))?;
    }
    if replace && unlimited.is_empty() {
        let roster = remote.directory()?.current();
        for (key, _) in roster.passes().filter(|(_, state)| **state == PassState::Current) {
            retire(remote, *key)?;
        }
    }
    Ok(())
}

/// Returns how many of the passes were stopped, and stay so. Fails if all were.
fn set_grants(remote: &Remote, grants: Vec<(PassKey, Grant)>) -> Result<usize> {
    let count = grants.len();
    let stopped = remote.call(&SetGrants(grants))??;
    ensure!(stopped < count, "that pass was retired, and stays so; issue a new one");
    Ok(stopped)
}

/// Whether our votes on these passes are in force, or else what the other stewards should run.
fn outlook(remote: &Remote, passes: &[PassKey], command: &str) -> Result<String> {
    let (network, waiting) = (remote.directory()?.network(), grants(remote, true)?);
    let (needed, all) = (network.majority(), network.stewards.len());
    Ok(match passes.iter().any(|it| waiting.contains_key(it)) {
        true => format!(
            "It works once {needed} of the {all} stewards have run {command}. If they have, see \
             `steward status`."
        ),
        false => "It is in force.".into(),
    })
}

fn stop(remote: &Remote, key: PassKey) -> Result<()> {
    let state = remote.call(&StopPass(key))??;
    let network = remote.directory()?.network();
    let (all, enough) = (network.stewards.len(), network.majority());
    let outcome = match state {
        StopState::Unrecorded => bail!(
            "stopped here, but too few other stewards have recorded it, so a restore of this one \
             would undo it. Check that they run, and run this again"
        ),
        StopState::Recorded => {
            format!("It is stopped for good once {enough} of the {all} stewards have stopped it")
        }
        StopState::InForce => "Enough stewards have, so it draws no more".into(),
    };
    eprintln!(
        "Stopped here. {outcome}. What it has drawn already can be spent until its period ends."
    );
    Ok(())
}

fn retire(remote: &Remote, key: PassKey) -> Result<()> {
    remote.order(Order::RetirePass(key))?;
    show_votes(remote, &remote.agenda()?, "Retired", &Fact::Retired(key))
}

fn require_known(remote: &Remote, key: PassKey) -> Result<()> {
    let is_known =
        grants(remote, false)?.contains_key(&key) || grants(remote, true)?.contains_key(&key);
    ensure!(
        is_known,
        "this steward does not know that pass; `steward pass list` shows those that it does"
    );
    Ok(())
}

fn read_ids(path: &Path) -> Result<Vec<PassId>> {
    let text = files::read_text(path)?;
    let lines = text.lines().enumerate().filter(|(_, line)| !line.trim().is_empty());
    let parse = |(index, line): (usize, &str)| {
        line.parse().with_context(|| format!("line {} of {}", index + 1, path.display()))
    };
    let ids: Vec<_> = lines.map(parse).collect::<Result<_>>()?;
    ensure!(
        (1..=PASSES_MAX).contains(&ids.len()),
        "{} must list 1 to {PASSES_MAX} ids",
        path.display()
    );
    let are_reporters = ids.iter().all(|id| !matches!(id, PassId::Unlimited(_)));
    ensure!(
        are_reporters,
        "{} lists a pass that has no limit. Accept such a pass alone",
        path.display()
    );
    Ok(ids)
}

fn print(ids: impl IntoIterator<Item = PassId>) -> Result<()> {
    let mut output = io::BufWriter::new(io::stdout().lock());
    ids.into_iter().try_for_each(|id| writeln!(output, "{id}"))?;
    Ok(output.flush()?)
}

impl fmt::Display for PassId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (key, grant) = match self {
            Self::Unlimited(key) => return ServerId(key.0).fmt(f),
            Self::Reporter(key, grant) => (key, *grant),
            Self::StoppedHere(key, tokens) => (key, tokens.map(Grant::Tokens)),
        };
        f.write_str(&key.reporter_id())?;
        if matches!(self, Self::StoppedHere(..)) {
            f.write_str(STOPPED_HERE)?;
        }
        match grant {
            None => Ok(()),
            Some(Grant::Stopped) => f.write_str(":stopped"),
            Some(Grant::Tokens(tokens)) => match u64::from(tokens) * TOKEN_BYTES / 1024 {
                kib if kib % 1024 == 0 => write!(f, ":{}MiB", kib / 1024),
                kib => write!(f, ":{kib}KiB"),
            },
        }
    }
}

impl FromStr for PassId {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        if let Ok(ServerId(key)) = text.parse() {
            return Ok(Self::Unlimited(PassKey(key)));
        }
        if let Some((id, rest)) =
            text.split_once(STOPPED_HERE).filter(|it| !it.1.contains(STOPPED_HERE))
        {
            return match format!("{id}{rest}").parse()? {
                Self::Reporter(key, None) => Ok(Self::StoppedHere(key, None)),
                Self::Reporter(key, Some(Grant::Tokens(it))) => {
                    Ok(Self::StoppedHere(key, Some(it)))
                }
                _ => bail!(ID_HINT),
            };
        }
        let (id, grant) =
            text.split_once(':').map_or((text, None), |(id, it)| (id, Some(it.trim())));
        let grant = grant.map(|grant| match grant {
            "stopped" => Ok(Grant::Stopped),
            size => {
                anyhow::Ok(grant_of_bytes(size.parse::<ByteSize>().map_err(|why| anyhow!(why))?.0)?)
            }
        });
        let key = PassKey::from_reporter_id(id).context(ID_HINT)?;
        Ok(Self::Reporter(key, grant.transpose()?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_id_reads_back_as_it_was_printed_and_a_slip_is_refused() {
        let key = Pass::rationed([1; 32]).key();
        let grants = [None, Some(Grant::Stopped), Some(Grant::Tokens(3)), Some(Grant::Tokens(512))];
        let ids = grants.map(|grant| PassId::Reporter(key, grant));
        for id in ids
            .into_iter()
            .chain([PassId::Unlimited(key)])
            .chain([None, Some(3)].map(|it| PassId::StoppedHere(key, it)))
        {
            assert_eq!(format!(" {id}\r").parse::<PassId>().unwrap(), id);
        }
        let id = key.reporter_id();
        let secret = Pass::rationed([1; 32]).expose_text().to_string();
        for bad in [format!("{id}:256"), format!("{id}:1TB"), id[..id.len() - 1].into(), secret] {
            assert!(bad.parse::<PassId>().is_err());
        }
    }
}
