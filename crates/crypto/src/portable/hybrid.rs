//! TLS's X25519MLKEM768. In each share, and in the secret, ML-KEM's part comes first.

use ml_kem::{
    Decapsulate, Encapsulate, KeyExport,
    ml_kem_768::{DecapsulationKey, EncapsulationKey},
};
use rustls::{
    Error, NamedGroup,
    PeerMisbehaved::InvalidKeyShare,
    crypto::{ActiveKeyExchange, CompletedKeyExchange, SharedSecret, SupportedKxGroup},
};
use zeroize::Zeroizing;

use super::{X25519Key, fill_random};

pub static X25519MLKEM768: &dyn SupportedKxGroup = &Hybrid;

#[derive(Debug)]
struct Hybrid;

struct Started {
    lattice: Box<DecapsulationKey>,
    curve: X25519Key,
    share: Vec<u8>,
}

impl SupportedKxGroup for Hybrid {
    fn name(&self) -> NamedGroup {
        NamedGroup::X25519MLKEM768
    }

    fn start(&self) -> Result<Box<dyn ActiveKeyExchange>, Error> {
        let lattice = Box::new(DecapsulationKey::from_seed((*seed::<64>()).into()));
        let curve = X25519Key::from_seed(&seed());
        let share = [&lattice.encapsulation_key().to_bytes()[..], &curve.public()].concat();
        Ok(Box::new(Started { lattice, curve, share }))
    }

    fn start_and_complete(&self, share: &[u8]) -> Result<CompletedKeyExchange, Error> {
        let (lattice, other) = share.split_last_chunk().ok_or(InvalidKeyShare)?;
        let lattice = lattice.try_into().ok().and_then(|it| EncapsulationKey::new(it).ok());
        let (capsule, secret) = lattice.ok_or(InvalidKeyShare)?.encapsulate();
        let curve = X25519Key::from_seed(&seed());
        Ok(CompletedKeyExchange {
            group: self.name(),
            pub_key: [&capsule[..], &curve.public()].concat(),
            secret: join(&Zeroizing::new(secret.0)[..], &curve, other)?,
        })
    }
}

impl ActiveKeyExchange for Started {
    fn group(&self) -> NamedGroup {
        Hybrid.name()
    }

    fn pub_key(&self) -> &[u8] {
        &self.share
    }

    fn complete(self: Box<Self>, share: &[u8]) -> Result<SharedSecret, Error> {
        let (capsule, other) = share.split_last_chunk().ok_or(InvalidKeyShare)?;
        let secret = self.lattice.decapsulate(capsule.try_into().map_err(|_| InvalidKeyShare)?);
        join(&Zeroizing::new(secret.0)[..], &self.curve, other)
    }
}

fn join(lattice: &[u8], own: &X25519Key, other: &[u8; 32]) -> Result<SharedSecret, Error> {
    Ok([lattice, &*own.agree(other).ok_or(InvalidKeyShare)?].concat().into())
}

fn seed<const N: usize>() -> Zeroizing<[u8; N]> {
    let mut seed = Zeroizing::new([0; N]);
    fill_random(&mut *seed);
    seed
}
