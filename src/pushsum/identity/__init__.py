"""The certificate authority, device credentials, and the signing and verification of documents."""
