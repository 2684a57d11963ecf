# Build in the unpacked archive: docker build --tag bullpen:VERSION .
FROM eclipse-temurin:25-jdk

RUN useradd --uid 10001 --user-group --home-dir /var/lib/bullpen --create-home bullpen
COPY bin /opt/bullpen/bin
COPY lib /opt/bullpen/lib
COPY THIRD-PARTY-NOTICES.txt /opt/bullpen/

ENV PATH=/opt/bullpen/bin:$PATH BULLPEN_DATA_DIR=/var/lib/bullpen
USER 10001:10001
WORKDIR /var/lib/bullpen
EXPOSE 7400 7401 7402
# The script replaces itself with the JVM, which therefore receives SIGTERM.
ENTRYPOINT ["bullpen"]
CMD ["--help"]
