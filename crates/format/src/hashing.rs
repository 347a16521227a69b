//! Every use of BLAKE3 in the format. Each has its own label, so no output serves two purposes.

pub(crate) type Hash = [u8; 32];

#[derive(Clone, Copy)]
pub(crate) enum Label {
    Block,
    StripeNode,
    Position,
    Filler,
    Piece,
    PieceKey,
    TreePiece,
    TreeSalt,
    Print,
    Head,
    HeadKey,
    FeedId,
    FeedReadKey,
    FeedFingerprint,
    Notice,
    NoticeSalt,
    NoticeKey,
    NoticeBody,
    EntryMark,
}

impl Label {
    fn hasher(self, parts: &[&[u8]]) -> blake3::Hasher {
        let mut hasher = blake3::Hasher::new_derive_key(match self {
            Self::Block => "lanternshelf 1 block",
            Self::StripeNode => "lanternshelf 1 stripe node",
            Self::Position => "lanternshelf 1 block position",
            Self::Filler => "lanternshelf 1 filler",
            Self::Piece => "lanternshelf 1 piece",
            Self::PieceKey => "lanternshelf 1 piece key",
            Self::TreePiece => "lanternshelf 1 tree piece",
            Self::TreeSalt => "lanternshelf 1 tree salt",
            Self::Print => "lanternshelf 1 print",
            Self::Head => "lanternshelf 1 head",
            Self::HeadKey => "lanternshelf 1 head key",
            Self::FeedId => "lanternshelf 1 feed id",
            Self::FeedReadKey => "lanternshelf 1 feed read key",
            Self::FeedFingerprint => "lanternshelf 1 feed fingerprint",
            Self::Notice => "lanternshelf 1 notice",
            Self::NoticeSalt => "lanternshelf 1 notice salt",
            Self::NoticeKey => "lanternshelf 1 notice key",
            Self::NoticeBody => "lanternshelf 2 notice body",
            Self::EntryMark => "lanternshelf 2 entry mark",
        });
        for part in parts {
            hasher.update(part);
        }
        hasher
    }

    /// The hash of `parts`, joined end to end.
    pub(crate) fn hash(self, parts: &[&[u8]]) -> Hash {
        self.hasher(parts).finalize().into()
    }

    /// Fills `output` with the extended hash of `seed`.
    pub(crate) fn expand(self, seed: &[u8], output: &mut [u8]) {
        self.hasher(&[seed]).finalize_xof().fill(output);
    }
}
