//! An address or capacity that was asked for before `server.toml` has it, or a zone before the roster has.
//!
//! It stays in every later request, until that setting is edited or another value is asked for.

use std::{fs, net::SocketAddr};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use shelf_net::roster::Zone;
use shelf_runtime::files;

use super::{Folder, Settings, amounts::exact_size};

pub(super) const AHEAD: &str = "ahead.json";
const VERSION: u32 = 1;

/// Each as the settings had it then, and as it was asked for.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub struct Ahead {
    address: Option<(SocketAddr, SocketAddr)>,
    capacity: Option<(Option<u64>, u64)>,
    /// As the stewards listed it then, and as it was asked for.
    zone: Option<(Zone, Zone)>,
}

impl Ahead {
    /// What is asked for now, and what is still open from before.
    pub fn new(
        folder: &Folder,
        settings: &Settings,
        address: Option<SocketAddr>,
        capacity: Option<u64>,
    ) -> Self {
        let (last, here) = (Self::read(folder), settings.public_address());
        let address = address.or(last.address.filter(|it| it.0 == here).map(|it| it.1));
        let capacity =
            capacity.or(last.capacity.filter(|it| it.0 == settings.capacity).map(|it| it.1));
        Self {
            address: address.map(|it| (here, it)).filter(|(old, new)| old != new),
            capacity: capacity
                .map(|it| (settings.capacity, it))
                .filter(|(old, new)| *old != Some(*new)),
            zone: last.zone,
        }
    }

    /// The zone to ask for in place of the `listed` one: that `asked` for now, or else earlier,
    /// unless the stewards have changed the zone since. It is saved.
    pub fn zone(folder: &Folder, listed: Zone, asked: Option<Zone>) -> Result<Option<Zone>> {
        let last = Self::read(folder);
        let wanted = asked.or(last.zone.filter(|it| it.0 == listed).map(|it| it.1));
        let zone = wanted.filter(|it| *it != listed).map(|it| (listed, it));
        Self { zone, ..last }.save(folder)?;
        if let Some((old, new)) = zone {
            eprintln!("Asking for the zone {new}. To withdraw that, give --zone {old}.");
        }
        Ok(wanted)
    }

    pub fn apply_to(&self, settings: &mut Settings) {
        settings.address = self.address.map(|it| it.1).or(settings.address);
        settings.capacity = self.capacity.map(|it| it.1).or(settings.capacity);
    }

    /// Drops what `settings` have overtaken, or going back to the old value would revive it.
    pub fn settle(folder: &Folder, settings: &Settings) -> Result<()> {
        Self::new(folder, settings, None, None).save(folder)
    }

    fn save(&self, folder: &Folder) -> Result<()> {
        if *self != Self::read(folder) {
            files::write_secret(&folder.file(AHEAD), serde_json::to_vec(&(VERSION, self))?)?;
        }
        Ok(())
    }

    /// Saves it, and tells the volunteer.
    pub fn announce(&self, folder: &Folder) -> Result<()> {
        self.save(folder)?;
        if let Some((old, new)) = self.address {
            eprintln!("Asking to move to {new}. To withdraw that, give --address {old}.");
        }
        if let Some((_, new)) = self.capacity {
            eprintln!(
                "Asking ahead for a capacity of {}. --capacity changes that.",
                exact_size(new)
            );
        }
        Ok(())
    }

    fn read(folder: &Folder) -> Self {
        match serde_json::from_slice(&fs::read(folder.file(AHEAD)).unwrap_or_default()) {
            Ok((VERSION, ahead)) => ahead,
            _ => Self::default(),
        }
    }
}
