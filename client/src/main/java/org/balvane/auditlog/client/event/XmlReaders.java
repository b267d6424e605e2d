package org.balvane.auditlog.client.event;

import java.io.StringReader;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;

/** Creates XML readers that process no DTD, and so expand no entity and open no file or URL. */
final class XmlReaders {
    private XmlReaders() {}

    static XMLStreamReader createReader(String text) throws XMLStreamException {
        // The JDK's reader still scans a DTD that it ignores, and throws unchecked exceptions on a malformed one.
        if (text.contains("<!DOCTYPE")) {
            throw new XMLStreamException("the text has a DOCTYPE; expected none");
        }
        XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
        factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
        factory.setProperty(XMLInputFactory.IS_SUPPORTING_EXTERNAL_ENTITIES, false);
        // A prefix may be declared outside the text.
        factory.setProperty(XMLInputFactory.IS_NAMESPACE_AWARE, false);
        return factory.createXMLStreamReader(new StringReader(text));
    }

    /** Returns the name of the current element without its prefix. */
    static String getElementName(XMLStreamReader reader) {
        String name = reader.getLocalName();
        return name.substring(name.indexOf(':') + 1);
    }

    /** Returns the stripped value of the current element's attribute, or the empty string. */
    static String getAttribute(XMLStreamReader reader, String name) {
        String value = reader.getAttributeValue(null, name);
        return value == null ? "" : value.strip();
    }
}
