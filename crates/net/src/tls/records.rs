//! The records of TLS 1.3 after its handshake (RFC 8446, sections 4.6.3, 5 and 6.1).
//!
//! rustls would give each record buffers of its own, and keeps kilobytes of state for a connection.
//! A relay finds all of that out of its cache. Here a record is sealed and opened where it lies, and
//! rustls only derives the keys (journal/records-in-place.md).

use rustls::{
    AlertDescription, ConnectionTrafficSecrets, Error, ExtractedSecrets, PeerMisbehaved,
    crypto::cipher::{Iv, Nonce, make_tls13_aad},
    kernel::KernelConnection,
};
use shelf_crypto::{Gcm, TAG_BYTES};

/// Kind (1), version (2) and the body's length (2).
pub(super) const HEADER_BYTES: usize = 5;
pub(super) const TEXT_BYTES_MAX: usize = 1 << 14;
/// What a record adds to its text: a header, its true kind and a tag.
pub(super) const OVERHEAD_BYTES: usize = HEADER_BYTES + 1 + TAG_BYTES;
pub(super) const RECORD_BYTES_MAX: usize = TEXT_BYTES_MAX + OVERHEAD_BYTES;

const ALERT: u8 = 21;
const HANDSHAKE: u8 = 22;
const DATA: u8 = 23;
const CLOSE_NOTIFY: [u8; 2] = [1, 0];
/// Says that the sender's next record has its next key.
const KEY_UPDATE: [u8; 5] = [24, 0, 0, 1, 0];
/// Also asks the receiver to change its own.
const KEY_UPDATE_WITH_REQUEST: [u8; 5] = [24, 0, 0, 1, 1];
/// So many records in a row may bring no data. They cost work that no link's limit would count.
const EMPTY_RECORDS_MAX: u8 = 32;

/// Both directions of one connection.
pub(super) struct Records<Data> {
    sealing: Key,
    opening: Key,
    /// The most records that one key may seal.
    pub(super) key_life: u64,
    owes_key_update: bool,
    empty_records: u8,
    schedule: Box<KernelConnection<Data>>,
}

struct Key {
    cipher: Gcm,
    iv: Iv,
    /// That of the next record, which makes its nonce.
    number: u64,
}

/// What a record has brought.
pub(super) enum Opened<'a> {
    /// It may be empty.
    Data(&'a [u8]),
    /// The other end sends no more.
    End,
}

/// The length of a record's body, once its header has come.
pub(super) fn body_bytes(record: &[u8]) -> Option<usize> {
    let &[_, _, _, high, low] = record.first_chunk()?;
    Some(u16::from_be_bytes([high, low]).into())
}

impl<Data> Records<Data> {
    pub(super) fn new(
        secrets: ExtractedSecrets,
        schedule: KernelConnection<Data>,
    ) -> Result<Self, Error> {
        let suite = schedule.negotiated_cipher_suite().tls13().ok_or_else(other_suite)?;
        Ok(Self {
            sealing: Key::new(secrets.tx)?,
            opening: Key::new(secrets.rx)?,
            key_life: suite.common.confidentiality_limit,
            owes_key_update: false,
            empty_records: 0,
            schedule: schedule.into(),
        })
    }

    /// Appends one record to `out`. `fill` appends its text, of at most [`TEXT_BYTES_MAX`].
    pub(super) fn seal(
        &mut self,
        out: &mut Vec<u8>,
        fill: impl FnOnce(&mut Vec<u8>),
    ) -> Result<(), Error> {
        // A key's last record is the one that announces the next.
        if std::mem::take(&mut self.owes_key_update) || self.sealing.number + 1 >= self.key_life {
            self.sealing.seal(HANDSHAKE, out, |out| out.extend(KEY_UPDATE));
            self.sealing = Key::new(self.schedule.update_tx_secret()?)?;
        }
        self.sealing.seal(DATA, out, fill);
        Ok(())
    }

    /// Appends the record that says that no more will follow.
    pub(super) fn seal_end(&mut self, out: &mut Vec<u8>) {
        self.sealing.seal(ALERT, out, |out| out.extend(CLOSE_NOTIFY));
    }

    /// Takes the first record off `bytes` and opens it, if all of it is there. After an error the
    /// connection must not be read again.
    pub(super) fn open<'a>(
        &mut self,
        bytes: &mut &'a mut [u8],
    ) -> Result<Option<Opened<'a>>, Error> {
        let Some(length) = body_bytes(bytes).map(|body| HEADER_BYTES + body) else {
            return Ok(None);
        };
        if length > RECORD_BYTES_MAX {
            return Err(Error::PeerSentOversizedRecord);
        }
        let Some(record) = bytes.split_off_mut(..length) else { return Ok(None) };
        let data = match self.opening.open(record)? {
            (DATA, text) => text,
            (ALERT, &[_, description]) => {
                return match description.into() {
                    AlertDescription::CloseNotify => Ok(Some(Opened::End)),
                    other => Err(Error::AlertReceived(other)),
                };
            }
            (HANDSHAKE, text) if text == KEY_UPDATE || text == KEY_UPDATE_WITH_REQUEST => {
                self.owes_key_update |= text == KEY_UPDATE_WITH_REQUEST;
                self.opening = Key::new(self.schedule.update_rx_secret()?)?;
                &[]
            }
            _ => return Err(PeerMisbehaved::IllegalTlsInnerPlaintext.into()),
        };
        self.empty_records = if data.is_empty() { self.empty_records + 1 } else { 0 };
        if self.empty_records > EMPTY_RECORDS_MAX {
            return Err(PeerMisbehaved::TooManyEmptyFragments.into());
        }
        Ok(Some(Opened::Data(data)))
    }
}

impl Key {
    fn new((number, secrets): (u64, ConnectionTrafficSecrets)) -> Result<Self, Error> {
        let ConnectionTrafficSecrets::Aes256Gcm { key, iv } = secrets else {
            return Err(other_suite());
        };
        let cipher = Gcm::new(key.as_ref().try_into().map_err(|_| other_suite())?);
        Ok(Self { cipher, iv, number })
    }

    /// The only source of nonces, so that none is used twice.
    fn next_nonce(&mut self) -> shelf_crypto::Nonce {
        let nonce = Nonce::new(&self.iv, self.number).0;
        self.number += 1;
        nonce
    }

    fn seal(&mut self, kind: u8, out: &mut Vec<u8>, fill: impl FnOnce(&mut Vec<u8>)) {
        let start = out.len();
        out.extend([0; HEADER_BYTES]);
        fill(out);
        out.push(kind);
        let (header, text) = out[start..].split_at_mut(HEADER_BYTES);
        header.copy_from_slice(&make_tls13_aad(text.len() + TAG_BYTES));
        let nonce = self.next_nonce();
        let tag = self.cipher.encrypt(nonce, header, text);
        out.extend(tag);
    }

    /// The true kind of a whole `record`, and its text. The tag covers the header too.
    fn open<'a>(&mut self, record: &'a mut [u8]) -> Result<(u8, &'a [u8]), Error> {
        let (header, body) = record.split_at_mut(HEADER_BYTES);
        let nonce = self.next_nonce();
        let padded = self.cipher.open(nonce, header, body).ok_or(Error::DecryptError)?;
        let end = padded.iter().rposition(|byte| *byte != 0);
        let end = end.ok_or(PeerMisbehaved::IllegalTlsInnerPlaintext)?;
        Ok((padded[end], &padded[..end]))
    }
}

fn other_suite() -> Error {
    PeerMisbehaved::SelectedUnofferedCipherSuite.into()
}
