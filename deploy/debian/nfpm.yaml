# The Debian package, for nFPM. tools/release.sh sets the variables.
name: barge
version: ${VERSION}
arch: ${ARCH}
section: net
maintainer: The Barge authors
homepage: https://github.com/barge-chain/barge
license: Apache-2.0
description: |
  BFT chain that carries rollup blobs
  One binary is the validator, the follower and the client.
depends: [systemd | systemd-sysusers, systemd | systemd-tmpfiles]
recommends: [chrony]
umask: 0o022
contents:
  - {src: "${STAGE}/barge", dst: /usr/bin/barge, expand: true}
  - {src: "${STAGE}/barge.service", dst: /usr/lib/systemd/system/barge.service, expand: true}
  - {src: "${STAGE}/barge-proxy.service", dst: /usr/lib/systemd/system/barge-proxy.service, expand: true}
  - {src: deploy/debian/sysusers.conf, dst: /usr/lib/sysusers.d/barge.conf}
  - {src: deploy/debian/tmpfiles.conf, dst: /usr/lib/tmpfiles.d/barge.conf}
  - {src: LICENSE, dst: /usr/share/doc/barge/copyright}
  - {src: "*.md", dst: /usr/share/doc/barge/}
  - {src: docs, dst: /usr/share/doc/barge/docs, type: tree}
  - {src: "deploy/*.{conf,json,md,yml}", dst: /usr/share/doc/barge/deploy/}
scripts:
  postinstall: deploy/debian/postinst
  preremove: deploy/debian/prerm
